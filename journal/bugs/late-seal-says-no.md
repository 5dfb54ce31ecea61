# A peer that sealed late said NO, and left the freeze to the ledger

**Found by** the simulation, with seed 814936.

**How it showed.** A desktop was frozen for 520 ms in a move in which one peer crashed. The other peer's disk had been slow, and was well again. Between sites the same gave 580 to 640 ms.

**Cause.** READY does not wait for the seal of a peer that counts as ailing. That peer ignored OPEN until it had sealed, which took one sync of 50 ms, and so reached its deadline and said NO.
The crashed peer could then neither log OPEN nor add the second NO. Only the ledger's poll, after 500 ms of pause, ended the attempt.

**Fix.** A peer that has been asked for OPEN waits for its seal. One NO frees nobody, so nothing is lost by that. It says NO once the other peer has, and peers now tell each other (M7).
The model lets a peer say NO at any time or never, so it is unchanged.
An earlier poll was considered. It needs a commit, and the crashed peer may have led the ledger.

**Cost.** A peer of cf2d4c0 does not tell the other of its NO. If that one is ailing and cannot seal, and the first misses OPEN, the attempt waits for the poll.

**Test.** `TestAPeerThatSealsLateLogsOpenWhenTheOtherHasCrashed`, and for the other side `TestAPeerThatCannotSealSaysNoWhenTheOtherHas`, in lab/sim.
