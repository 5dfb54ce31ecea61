# A guest's program waited for ever for a client that had been cut off

**Found by** a tester.

**How it showed.** After `token revoke`, a program in the guest that was receiving an upload saw neither an end nor an error.

**Cause.** The other end of its TCP connection was in `connect`, which could send nothing more. Even when the desktop forgot that client, nothing told the guest.

**Fix.** A gateway that cuts a channel also ends its session, and the host lets that one packet through. The guest's network keeps the connections on which a client has not ended its data, in the table that moves with the guest. When the client goes, they are probed and reset like the outward ones after a move.

**Cost.** One lookup for each packet from the guest to a client. The table's pages, at most five, now change before a pause for inward connections too. If the farewell is lost or either node runs the release before, the reset takes five minutes. Connections beyond 512, and those that a supervisor of the release before has carried, get none.

**Test.** `TestTheEndOfATokenEndsItsSessionInTheDesktop` and `TestTheGuestIsToldOfAClientThatGoesWithoutAWord`.
