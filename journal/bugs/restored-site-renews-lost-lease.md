# A restored site granted a lease to a lost one

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** One of three sites was declared lost, and its desktop recovered. A second was restored from before that, and reached only the lost one, whose desktop then resumed.

**Cause.** The leader granted leases from a ledger that was under review.

**Fix.** Such a ledger grants one only once most sites have answered, or all but the asker, or witnesses or an operator have vouched for it. To refuse only on a sign of a restore would miss snapshots.

**Cost.** With three sites, if one is down and a second restarts, the third pauses its desktops that have standbys. It cannot tell that from the case above. `site recover` there, or `site recover --not-restored` at the second, ends the pause.

**Test.** `TestASiteThatIsRestoredFromBeforeALossGrantsTheLostOneNoLease`, and the ninth removed rule of `spec/sitelease.pml`.

Lost sites that vouched for a restored one as its witnesses are in [restored-site-runs-stale-copy](restored-site-runs-stale-copy.md).
