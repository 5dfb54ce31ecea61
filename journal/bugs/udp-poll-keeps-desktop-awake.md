# A guest that polled a time server never slept

**Found by** a tester of release 6.

**Cause.** A UDP exchange counts as a flow for a minute, and any flow started the idle time afresh. The manual advises NTP, whose longest poll is 17 to 34 minutes.

**Fix.** A UDP flow only puts the moment of sleep off. To count only TCP would have put a desktop to sleep in the middle of a call.

**Test.** `TestADatagramPutsSleepOffAndAConnectionStartsTheIdleTimeAfresh`.

**Cost.** A desktop whose only work is over UDP sleeps a minute after its last datagram, if it has been idle otherwise.
