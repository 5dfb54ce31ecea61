# Answered lookups stopped all of a guest's DNS

**Found by** a tester of the clients.

**How it showed.** A program asked a name server of its own choice nine times a second, and got each answer at once. After about 512, every lookup of every program was refused, also at 10.0.2.3.

**Cause.** Every UDP flow to port 53 took one of 512 places, but only those to 10.0.2.3 gave it back once they were answered. The others kept it for a minute. [An earlier fix](lookups-use-up-flows.md) had moved this shortage from TCP to DNS.

**Fix.** Every lookup ends half a second after its answer, or after 5 s with none. Lookups at 10.0.2.3 have places that no other flow can take.

**Not used.** Going by the port alone. VPNs are run on port 53 too, and would get a new outside port after each pause. So a flow that carries anything but DNS keeps its minute.

**Cost.** A guest can hold 512 more sockets at its node.

**Tests.** `TestAnAnsweredLookupSoonFreesItsPlaceWhicheverServerWasAsked` and `TestLookupsLeaveAGuestItsConnections`.
