# A start was refused as "full" while a node of the site was empty

**Found by** a tester.

**How it showed.** Three nodes were drained and undrained in turn, which left one full and one empty. A stopped desktop on the full one could not be started, although a new one could be created.

**Cause.** A stopped desktop holds no memory, and a start asked only its own host for room.

**Fix.** If the host has no room, the start looks for a node as a creation would, and the host yields the desktop (D6). A replica with room becomes the heir, which holds the memory, and the host waits for that heir. If only a node without the disk has room, one such start goes at a time. It may then boot on a replica, in memory that was kept for a failover, while the site as a whole still has that room.

**Cost.** Such a start takes a failover's round of messages, or a copy of the overlay on the LAN. It needs protocol version 3.

**Test.** `TestADesktopStartsOnAnotherNodeIfItsOwnIsFull` in the ledger, and `TestADesktopStartsOnAnotherNodeIfItsOwnHasFilled` on real nodes.
