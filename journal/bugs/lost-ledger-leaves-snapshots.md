# A lost ledger left snapshots that no command listed or erased

**Found by** a tester of release 6.

**How it showed.** An only site started an empty ledger. The operator removed all that was set aside, and `status` was clear, but the snapshots stayed on three nodes.

**Cause.** An album went only on news of its erasure, and nothing reported one whose desktop could not be found.

**Fix.** An album that has twice been told that no site has its desktop, or that its name has another, raises `snapshots-unclaimed` with its folder. The daemon notices when that is removed. It is not moved to `aside`, since a site that returns from a restore may claim it again.

**Cost.** None.

**Test.** `TestSnapshotsThatNoSiteClaimsAreListedUntilTheyAreRemoved` on real nodes.
