# Input that a guest had not read in five minutes was dropped

**Found by** a review of the manual's limits at 044f7a6.

**How it showed.** A client wrote to a console and closed. If the guest read none of it for five minutes, it was dropped, and nobody was told.

**Cause.** The timer kept such connections from filling the desktop for good.

**Fix.** The timer is gone: input waits until it is read, its token ends or the desktop reboots. A service that has such input in seven eighths of the desktop's connections refuses new ones, so the user still gets in by the others.

**Not used.** Dropping the oldest input when its place is needed. Its sender has gone and cannot be told, whereas a newcomer can.

**Cost.** Unread input of eight different tokens takes every client's place until the guest reads it, or one of them ends.

**Test.** `TestInputThatNobodyTakesIsKeptAndLeavesRoomForOtherServices`. It replaces one that required the drop.
