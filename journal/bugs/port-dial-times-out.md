# A connection to a guest's port was reset after 127 s of an outage

**Found by** a tester.

**How it showed.** A connection that was made during an outage of 140 s failed with a timeout, while older ones survived.

**Cause.** gVisor gives a handshake 127 s.

**Fix.** It is made up to three times, which outlasts the five minutes after which a silent session is renewed and the wait begins afresh. Trying for ever would leak connections to a port that the guest's firewall drops.

**Cost.** A connection to such a port fails after six minutes, and not two.

**Test.** `TestAHandshakeOutlastsTheLongestSilence`.
