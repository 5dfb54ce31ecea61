# A slow disk at the new host froze a cutover onto a pair

**Found by** a tester, in [the rules for a pair](../pairs.md).

**How it showed.** With a node down, the new host's syncs turned slow between its seal and its OPEN. The desktop stood still for the whole sync, 3 s.

**Cause.** The host gave up only while it waited for its peer. Once its own OPEN was on its way to the disk it could not say NO, since that OPEN gave MOVED.

**Fix.** It gives up on either sync. OPEN then gives MOVED only with a sign that the host has run, or once the source has ceded.

**Cost.** After a crash of the new host's daemon just before it resumes, the verdict takes a round trip to the source longer.

**Test.** `TestASlowDiskAtAPairsHostCostsTheAttemptAndNotTheFreeze` in the simulation, and the model's 38th removed rule.
