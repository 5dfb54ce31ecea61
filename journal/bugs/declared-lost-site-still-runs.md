# A site that is cut off runs on after it is declared lost

**Found by** an outside check of the promises at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** Its desktop is recovered elsewhere, and both sites acknowledge writes.

**Cause.** Nothing fences a site that hears from no other.

**The fix to try.** A lease between sites, which `site declare-lost` waits out, and whose end pauses only the desktops that another site could boot.

**Test.** `TestALostSiteThatStaysCutOffStopsADesktopThatOthersCouldRecover`.
