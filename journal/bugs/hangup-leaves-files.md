# Closing a terminal left `disk serve`'s folder behind

**Found by** trying other commands after [the demo's fix](demo-leaves-folder.md).

**Cause.** Only the demo and the lab caught SIGHUP. Any other command ended at once, and left its socket, its folder or its half-written export.

**Fix.** Every command takes SIGHUP as it does Ctrl-C, unless it is ignored as under `nohup`. A second one is caught too, since a closing terminal sends one from the shell and one from the kernel.

**Test.** `TestDiskServeLeavesNothingWhenItsTerminalIsClosed`.
