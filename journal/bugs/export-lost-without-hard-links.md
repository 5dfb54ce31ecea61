# An export to a mounted bucket was written whole and then deleted

**Found by** a tester of release 6, on `rclone mount`.

**Cause.** The file got its name by a rename that replaces nothing, or else by a hard link. That file system has neither.

**Fix.** The last resort is a look at the name and a plain rename. A finished file that cannot be given its name is kept, and the error names it.

**Test.** `TestAnExportReplacesNoFileThatAppearsMeanwhile`, for all three kinds of file system.

**Cost.** On such a file system, a file that appears between the look and the rename is replaced.
