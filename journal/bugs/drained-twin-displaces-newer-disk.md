# A drained copy displaces a newer disk

**Found by** a tester of the operator's tools.

**How it shows.** As in [unused-twin-displaces-newer-disk](unused-twin-displaces-newer-disk.md), but between the two restores the stopped copy is moved by `node drain` (3 runs of 3) or `site drain` (2 of 2). It has neither run nor been opened. The newer disks are set aside as `stale`, under an alarm, and the desktop starts on the old disk.

**Cause.** `outlives` is only asked about a twin whose epoch is no higher. Node drains raise the unused copy's epoch past the other's, so `weigh` gives way by epoch alone. The site drain was not traced: from reading, `followIdle` starts the idle time anew on arrival.

**Fix.** [Keeping both twins](../twins.md): a later epoch alone displaces nothing.

**Test.** `TestARestoreThatRedoesAMoveKeepsBothCopiesUntilAnOperatorChooses`, with five node drains.
