# A waiver of the lease between sites never ended at the site with the longer lease

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** With `site_lease` at 20 s and 10 s, an operator waived the lease in one cut. In a later one the site paused nothing, and its desktop ran twice.

**Cause.** The waiver ended only while two thirds of the node's own length were left, and the other site never granted so much.

**Fix.** Leases from most sites end it, whatever their length. A waiver is offered only after those have run out, so they show a new contact.

**Cost.** None.

**Test.** `TestAWaiverEndsThoughTheOtherSiteGrantsShorterLeases`.

**What is left.** Nodes ask a site whose leases are that much shorter every second. `status` does not show a waiver.
