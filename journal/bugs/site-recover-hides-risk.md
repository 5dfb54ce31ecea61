# The plan of `site recover` called desktops safe that lost writes

**Found by** the review of cf2d4c0.

**How it showed.** A desktop that the lost majority had failed over was said to keep its host. Once the dead nodes had been expelled, the plan named no desktop at all.

**Cause.** The plan trusted the survivor's ledger that the host was not revoked, and took the silent nodes from the roster's present members.

**Fix.** If the silent nodes were a majority, a desktop is at risk unless all but one of its replicas survive. Expelled nodes count as silent until the ledger has lost them.

**Cost.** The plan may name a desktop that then loses nothing.

**Test.** `TestAHostThatAMajorityMayHaveReplacedIsAtRisk`.
