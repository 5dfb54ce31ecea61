# A restored site kept an erased disk if its name had been used again

**Found by** a tester of 044f7a6.

**How it showed.** The disk was set aside as a namesake, could be read, and was not listed by `desktop deleted`.

**Cause.** Other sites kept only the name's latest desktop, so the review never heard of the erasure.

**Fix.** From protocol version 5 a record keeps the last 64 erasures of its name. A review is told of those that its own site made, and weighs them before the name's present desktop, by the rules that it had.

**Rejected.** Sending the IDs in `Buried`. They do not say which site erased the desktop, and another site's erasure may have been a stale twin's.

**Cost.** One sighting at each registrar for each reuse of a name. Reuses from before the upgrade are not known.

**Test.** `TestARestoredSiteErasesADesktopWhoseNameHasBeenUsedAgain`.
