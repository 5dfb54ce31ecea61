# A site restored from before the others had formed does not find them

**Found by** a tester.

**How it shows.** The first site is restored with its keys and roster, from before there was a second. A desktop that has since moved runs at both, and no alarm says so.

**Cause.** There are two. The restored nodes drop the datagrams of nodes that their roster lacks, so they never hear of the others. And the review ended at once, since the ledger knew of no other site, and adding one later began none.

**Fix,** of the second. A ledger that has desktops asks each site that is new to it [for twins](twin-outlives-upgrade.md), and holds nothing meanwhile. So once one restored node is given another site's file `roster`, the stale copy is set aside. That was checked on a running cluster.

**Cost.** A new site sends each other one its records once. A desktop that was erased there runs again until its site next restarts.

**Status** open for the first, and no fix was tried. It would have nodes take entries from a sender that their roster lacks, which includes those that have been expelled.

**Test.** `TestASiteThatIsNewToTheLedgerIsAskedAboutTwins`. `TestANodeRestoredFromBeforeAnyOtherSiteCatchesUp` shows what is open, with a stand-in for the transport.
