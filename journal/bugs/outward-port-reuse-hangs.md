# A guest's connections hung after about 1,200 short ones to one server

**Found by** a tester.

**How it showed.** With a server that closes first, some new connections got no answer for up to a minute, once Linux came round to a port that it had used.

**Cause.** The router's end stayed in TIME_WAIT for 60 s. gVisor gives a new SYN in that state only to a listener, and the router has a forwarder instead.

**Fix.** The router skips TIME_WAIT. That state guards against delayed segments, and the card delays none.

**Cost.** A guest whose last FIN is not acknowledged gets a reset for its repeat.

**Test.** `TestAPortCanBeUsedAgainAsSoonAsItsServerHasClosed`.
