# A move failed with a false cause if only its standby's keeper was out of reach

**Found by** a tester.

**How it showed.** The host reached two nodes of a site, but not the one that kept the standby. The move waited for 10 minutes, and failed with "has not settled on a node".

**Cause.** The other nodes' redirects replaced the error of the dial. And only transfers that had sent something led the sender to ask for another node.

**Fix.** A redirect to a node that has just failed gives that failure. After 15 s of that, the move asks for the site's next node.

**Cost.** The new keeper may need the memory again.

**Test.** `TestARouteNamesAKeeperThatIsOutOfReachAndCanAskForAnother` in move/session, and `TestAMoveAsksForAnotherKeeperOnceItsOwnHasBeenOutOfReachFor15Seconds`.
