# A site that is added during a cut keeps a lost one running

**Open.** A tester of the fixes for restored and lost sites found it.

**How it shows.** Of two sites, west is cut off, and a third is added beside east. West declares east lost and recovers a desktop, and both acknowledge its writes.

**Cause.** `Holder.ofMost` counts the new site at once, so east has a majority that west cannot know of. The plan of `site declare-lost` says to switch the site off in that case.

**A fix to try.** Count a new site's lease only once most of the earlier sites are known to have it in their directories. That needs the ledger to record which sites count, and a model of the change. It has not been attempted.

**Test.** `TestASiteThatIsAddedDuringACutKeepsNoLostOneRunning`.
