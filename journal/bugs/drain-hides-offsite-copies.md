# A drained site's copies were listed as gone

**Found by** a tester of release 7.

**How it showed.** After a drain in a cluster of two, `offsite list` said that no desktop could be recovered. All could.

**Cause.** A host took any refusal of a renewal to mean that the copy was gone, and a drained site refuses renewals.

**Fix.** The refusal says whether the standby stays. Such a copy goes on counting, and grows old until another site takes one.

**Cost.** None.

**Test.** `TestADrainedSitesCopyStillCountsAndGrowsOld` on real nodes.
