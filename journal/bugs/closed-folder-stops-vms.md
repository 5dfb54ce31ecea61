# A closed folder that QEMU did not need stopped every virtual machine

**How it showed.** With `/usr/local` closed to the daemon's user, no virtual machine started.

**Cause.** Landlock's rules name the folders in which programs may keep their files. The library passes over one that is missing, and fails on any other error.

**Fix.** A path is left out unless it leads this user to a folder, or for the single files to a file. That also covers a file in a folder's place, and a loop of links. To leave a path out only ever allows less.

**Test.** `TestAFolderThatAConfinedProgramCannotReachDoesNotStopIt`.
