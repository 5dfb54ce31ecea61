# A ledger that had gone back forgot the standbys made since

**Found by** a tester, twice.

**How it showed.** After a site's restore, an erasure missed a standby that was newer than the backup, and said that every copy was gone. After `site recover`, such a standby's later checkpoint was not set aside as the plan had said, and could be evicted.

**Cause.** A site tells only the standbys that its ledger lists, and a review added none.

**Fix.** An answer to a review says of which desktops its site has had a copy. The ledger lists that site, and tells it of a deletion or a setback that it has missed.

**Cost.** None. A site in protocol version 2 does not say, so its standby is still missed until a review after its upgrade.

**Test.** `TestAnErasureReachesAStandbyThatWasMadeSinceTheBackup` in the simulation, and `TestAReviewFindsTheStandbysThatTheLedgerHasLost`.
