# Raising the protocol's version made 9656ac03 count as too old for a guest's devices

**Found by** reading every use of the version as it was raised, and within the same quarter of an hour by a tester of upgrades. No release had it.

**Cause.** `AnyOlder` meant "older than this release", and its callers meant "older than version 6". So beside a node of 9656ac03 a new guest lost AVX2 for good, and any that booted lost its agents' ports. A poll had the same slip with `==`.

**Fix.** This release meets no running node of version 5, so the survey and its three branches are gone.

**Test.** `TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade`.
