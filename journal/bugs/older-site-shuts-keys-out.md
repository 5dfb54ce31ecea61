# A site of 044f7a6 could join an upgraded cluster, and refused its keys

**Found by** a tester of signed calls.

**How it showed.** A desktop that moved there refused its user.

**Cause.** Clients issue keys once all sites speak version 5, but a join asked only for a neighbouring version.

**Fix.** A signer refuses a node that is behind its own site's ledger, or that takes no keys once one has been issued.

**Cost.** In the middle of an upgrade, new nodes need the new release.

**Test.** `TestAJoinTokenWorksOnceAndOnlyForItsCluster`.
