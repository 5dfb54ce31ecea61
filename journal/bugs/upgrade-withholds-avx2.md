# Raising the protocol's version made 9656ac03 count as too old for a guest's devices

**Found by** reading every use of the version as it was raised, and within the same quarter of an hour by a tester of upgrades. No release had it.

**Cause.** `AnyOlder` meant "older than this release", and its callers meant "older than version 6". So beside a node of 9656ac03 a new guest lost AVX2 for good, and any that booted lost its agents' ports. A poll had the same slip with `==`.

**Fix.** This release meets no running node of version 5, so the survey and its three branches are gone.

**Test.** `TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade`.

## The same elsewhere

A site knew another's ledger for too old only by an answer that named nobody, which is version 4's. It took leases and desktops from a ledger in version 5. It now goes by the promise to wait out waivers, which began with version 6. `TestARunningClusterIsNotUpgradedPastARelease` showed that, once it had been moved on by a release.
