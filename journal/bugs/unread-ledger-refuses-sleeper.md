# A node that had just started refused a sleeper, for want of an upgrade

**Found by** [the check of sleep](../promise-check-of-sleep.md): 45 moves were refused with "needs a newer release", in clusters that had only this one. No rule of the checker saw it, since a refusal loses nothing. It showed in the list of reasons.

**Cause.** After a power cut, or on an old or empty disk, a daemon's ledger is in version 1 until its site has a leader. The receiver judged a session by that version, and its refusal ends the move. Moves ahead and off-site copies had the same check.

**Fix.** A node that has yet to join fails those three kinds of session, so the sender tries again.

**Test.** `TestASleepersMoveWaitsForADestinationThatHasYetToReadItsLedger`. Its first form only restarted the daemon, which did not bring the refusal. It needs the empty disk.
