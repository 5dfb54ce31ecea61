# Desktops are never moved off a slow port

**Found by** the review of cf2d4c0. The manual admitted it.

**How it showed.** A port with 5 Mbit/s and 150 ms of delay held writes for up to 2.8 s, mostly before it was noticed. The site names the node, and leaves its desktops there.

**Cause.** The site drains a node only for its disk.

**Status** open. Draining it is one line, but a move inside a site is not paced, so it would fill the port and hold up every write on the node until it ended.
The change that was written sends such moves through the uplink's scheduler, which already keeps to what a slow port has to spare. It could not be tried, since the kernel at hand refused to add delay to a port, and so it was left out.
`node drain` and moves to other sites work by hand.

**Test.** `TestDesktopsAreMovedOffASlowPort` in `internal/lab/sim`, which is expected to fail.
