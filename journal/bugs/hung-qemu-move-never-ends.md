# A move of a guest whose QEMU hung never ended

**Found by** the review of cf2d4c0.

**How it showed.** The move waited for 14 minutes with no reason. It also happened with a sound QEMU: a guest restarted itself on a full disk, and `desktop stop` then left its supervisor waiting for good.

**Cause.** The sender waited for the save of the devices with no limit. The supervisor's one loop waited likewise for the power button, which a QEMU that is waiting for its disk does not answer.

**Fix.** A transfer waits 5 s for a save. After three such waits the move is refused and a stall is recorded. Time without a lease does not count, since QEMU is then meant to stand still. The destination's wait for a restore has the same 5 s.
The power button is pressed beside the loop, so a pause can still put the disk's requests off, which frees QEMU.

**Cost.** None.

**Test.** `TestAMoveOfAGuestWhoseQEMUHangsIsRefusedAndALaterOneArrives` in lab/e2e, and `TestThePowerButtonDoesNotKeepAGuestThatWaitsForItsDiskFromPausing` in guest/qemu.
