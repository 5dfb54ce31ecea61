# During an upgrade, the plan of a loss promises a fence that is not kept

**Found by** a tester of the fixes.

**Status** fixed.

**How it showed.** Site a was upgraded, b and c ran 044f7a6, and c was only cut off. The plan at a said that no desktop would boot until c had paused it. `desktop recover` through a booted one at b at once, and both sites acknowledged writes.

**Cause.** The plan looked only at its own site's version, and a recovery was passed on whatever that site knew of the fence.

**Fix.** A site passes a recovery on to one that has not shown that it heeds leases only once the loss is fenced. If no wait will do that, it refuses until `--switched-off`. With such a survivor the plan says that the lost site must be off, since a site of 044f7a6 [still does not wait](declared-lost-site-still-runs.md) if it is asked directly.

**Cost.** During an upgrade such a recovery waits for the lease, or needs `--switched-off`.

**Tests.** `TestThePlanPromisesNoFenceThatASurvivorMayIgnore` and `TestNoRecoveryIsPassedToASiteThatMayIgnoreTheFence`.
