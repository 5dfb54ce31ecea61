# A guest's connection was refused if it reused a port that it had just reset

**Found by** a rerun of the case of [guest-flows-never-freed](guest-flows-never-freed.md), which failed once in a hundred runs.

**How it showed.** A connection to a server that was up was refused.

**Cause.** The new SYN waited behind the reset in the old connection's queue. gVisor answers what is left there with a reset, unless it has a listener, and the router has none.

**Fix.** A SYN for ports that are still in use is held until they are free, for a second at most. The first version held each repeat of the SYN apart. One opened the connection, and the others waited for that to end, and then opened a second that the guest had not asked for. The server saw that one, and the guest's next was refused. Repeated runs of the test on crowded cores showed it. Now one SYN is held for each pair of ports, and whatever the guest sends on them next replaces it, unless that is a reset.

**Cost.** A guest that has restarted itself, and meets one of its old connections' ports, connects a second later.

**Test.** `TestAPortCanBeUsedAgainAsSoonAsItsGuestHasResetIt` and `TestAHeldSYNOpensOneConnectionHoweverOftenItIsRepeated`.
