# `--not-restored` was believed by a site that had seen its disks to be copies

**Found by** a tester, from reading.

**How it showed.** A site was restored from a backup while another was silent. Its alarm offered `site recover --not-restored`, which was accepted, so a stale copy could move on and run twice for good.

**Cause.** Only a failover's alarm used what the nodes had seen of their files. The review never heard of it.

**Fix.** A failover that reads two copied replicas marks the review. The operator's word is then refused, or taken back if it came first, and the alarm no longer offers it.
No epoch is lifted, since files that were only moved look the same. One copy does not count, as one disk may be put back at any time.

**Cost.** A site whose data folders were all moved while it was off waits for every other site, or for `site declare-lost`.
The operator's word is still all there is for a snapshot of whole disks, for a backup that has no desktop, and if two daemons restart again before the failover.

**Test.** `TestAnOperatorsWordFreesNoDesktopOfASiteThatIsBackOnCopies` in the simulation, and `TestCopiedReplicasOutweighAWordThatCameBeforeTheyWereRead`.
