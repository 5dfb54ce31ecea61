# A node's drain never ended while a desktop's move waited for the WAN

**Found by** a tester of release 7.

**How it showed.** A user had asked for a move to a site that was cut off. The drain of the host showed "1 moving" for as long as the cut lasted, beside two idle peers.

**Cause.** A drain takes no step for a desktop that is already moving, and only the host knows that the move cannot send.

**Fix.** The host says so with `DeferMove`. The move gives way to one inside the site, and is asked for again afterwards, as for a rescue. A request that comes meanwhile takes the deferred one's place. A move that nobody asked for is cancelled.

**Cost.** The command that watches the first move sees it superseded. It holds from protocol version 7, and not while the whole site is drained too.

**Test.** `TestAMoveThatCannotSendGivesWayToItsHostsDrainAndIsAskedForAgain`, and `TestANodeIsEmptiedAndRemovedWhileAnotherSiteIsSilent` on real nodes.
