# A restored site forgot a standby, so its desktop needed no lease

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** A site was put back to snapshots from before a desktop's first standby, while the standby's site was silent. Its witnesses let the desktop boot. The site was then cut off and declared lost, and the desktop ran on beside the recovered one.

**Cause.** A new standby takes no serial, so witnesses cannot show that the ledger has lost one.

**Fix.** For the lease, every site that has yet to answer the review counts as having a standby of each desktop in question, unless an operator has said that nothing was restored. A serial for each new standby would leave a gap until it was confirmed.

**Cost.** A site that has restarted while another was silent, and is then cut off from most, also pauses desktops that have no standby.

**Test.** `TestADesktopNeedsALeaseWhileASilentSiteMayHaveAStandbyThatItsLedgerForgot`.

**What is left.** By reading, a desktop that moves away before the silent site answers does not take that doubt along. It still needs the restored site's lease or a majority's, so this matters only if that site is lost too.
