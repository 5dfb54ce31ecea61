# A site that was added during a cut kept a lost one running

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** Of two sites, west was cut off, and a third was added beside east. West declared east lost and recovered a desktop, and both acknowledged its writes.

**Cause.** East counted the new site at once, and so had a majority that west could not know of.

**Fix.** A lease names the sites that have yet to answer its grantor's first name sync, and does not count against a standby at one of those (R10). Such a grantor is left out of the vote, and not counted as silent, so adding a site while another is down pauses nothing that ran before.

**Tried.** To believe that a site knows the new one once it has granted it a lease. `spec/sides.pml` broke that: west may learn of the new site after the recovery. A name sync also compares the losses.

**Cost.** A third site ends no pause in a cluster of two whose other site is down, until that is back or declared lost.

**Tests.** `TestASiteThatIsAddedDuringACutKeepsNoLostOneRunning` and `TestASiteThatIsAddedWhileAnotherIsDownPausesNothing`.
