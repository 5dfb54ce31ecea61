# Desktops were never moved off a slow port

**Found by** the review of cf2d4c0. The manual admitted it.

**How it showed.** A port with 5 Mbit/s and 150 ms of delay held writes for up to 2.8 s, mostly before it was noticed. The site named the node, and left its desktops there.

**Cause.** The site drained a node only for its disk, since a move inside a site was not paced, and would have filled the port.

**Fix.** Such a move now keeps to what the port has to spare, as one to another site does, and the site drains a port that has been slow for 30 s, one desktop at a time.
It was tried on real processes, with one node of a site put behind the lab's shaper at 5 Mbit/s. With round trips of 80 and of 150 ms, each desktop of 4 MiB left in 10 to 12 s, with a freeze of 200 to 363 ms.

**Cost.** A rule of protocol version 3. A large desktop takes as long as its memory needs on that port. Writes still wait until the port has been noticed.

**Test.** `TestDesktopsAreMovedOffASlowPort` in `internal/lab/sim`, and `TestAMoveInsideASiteKeepsToWhatASlowPortHasToSpare` in net/uplink.

**Still open.** The drain waits for 30 s, so that a port which is slow for a moment moves nobody. It could begin as soon as writes have waited over 500 ms there. That has not been tried. `TestADesktopLeavesAPortThatHoldsItsWritesWithinSeconds` shows it.
