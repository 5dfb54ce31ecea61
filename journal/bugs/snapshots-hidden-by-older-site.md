# Snapshots could not be read while their desktop was at a site of 7abad894

**Found by** [the check of the promises](../promise-check-of-the-core.md).

**Cause.** The list goes to the desktop's host, which did not know the call. `desktop export` went straight to that host, which took `NAME@SNAPSHOT` for a bad name.

**Fix.** Such a host counts as one that cannot be had, so an operator's list asks every node, as for a silent site. An export lists first, and goes to the host only if that answered. A user's token cannot be checked without the host, so a user is told that it must be upgraded.

**Test.** `TestSnapshotsAreReadWhileTheirDesktopIsAtASiteOfTheLastRelease`.
