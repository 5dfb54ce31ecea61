# A virtual machine could not move once `run_dir` had been emptied

**Found by** a tester.

**How it showed.** It ran on with no alarm, but every move was refused after 20 pauses, so its node could not be drained.

**Cause.** QEMU saved its devices to a socket in the guest's folder, which was gone. Making the folder again would not do, since QEMU works in the old one.

**Fix.** The supervisor passes QEMU one end of a socket pair over its monitor.

**Cost.** One more command to the monitor in each freeze. A supervisor of cf2d4c0 still needs its folder.

**Test.** `TestAGuestWhoseFolderHasBeenRemovedStillMoves` in guest/qemu.
