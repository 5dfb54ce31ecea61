# In mid-upgrade, a site that was cut off issued tokens that other sites refuse

**Found by** [the check of the promises](../promise-check-of-the-data-path.md) at f387de2d, in the audit with two releases, seed 47008.

**How it shows.** One site is upgraded, and others still have nodes of bd0bd81. It loses the WAN for 5 s, and `token issue` there gives a key. `connect` with that key ends at an old node with exit code 3 and "the call has no bearer token".
The same survey decides whether single sign-on may be set, and how a virtual machine's supervisor starts.

**Cause.** `Transport.AnyOlder` counted only nodes that answered now, though it knew the versions of the others. It then left the silent ones out for a minute.

**Fix.** A silent node counts as it was last heard. An old node that never returns so keeps tokens as bearer tokens until it leaves the roster, or the issuing daemon restarts.
A daemon that has heard no old node since it started still issues keys. Counting every unknown node as old would let any dead node turn keys off, long after the upgrade.

**Test.** `TestAnOlderNodeStillCountsOnceItIsSilent`, which failed before the fix.
