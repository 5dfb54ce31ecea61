# A late token issue landed on a new desktop

**Found by** the review of cf2d4c0.

**How it showed.** A call that was held up put a live token on a new desktop of the erased one's name.

**Cause.** The command named no desktop, so its order was bound only where it arrived.

**Fix.** The command first asks which desktops the user has, in a call that changes nothing, and then sends a bound order for each. `operator issue` is bound to the roster, and refused after a revocation of that operator.

**Cost.** Two more calls for each desktop.

**Test.** `TestATokenIsIssuedOnlyByBoundOrders`, `TestALateIssueIsRefusedAfterARevocation`.
