# DNS queries used up a guest's outward connections

**Found by** a tester, from reading.

**How it showed.** At over 100 queries a second, the guest could open no TCP connection. Nine a second did it with a name server of the guest's own choice.

**Cause.** Each query is a flow, which lasted 5 s or a minute, and took one of the same 512 places.

**Fix.** UDP to port 53 has 512 places of its own. A flow to the subnet's name server ends half a second after its last question has been answered.

**Cost.** A guest can hold twice as many of its daemon's sockets.

**Test.** `TestLookupsLeaveAGuestItsConnections` and `TestALookupEndsSoonAfterItsLastAnswer`.
