# A restored site's stale copy can move on

**Found by** the author of the fix that it limits, from reading.

**How it shows.** A desktop moves to a site that is then cut off from both of the name's registrars. Its old site is restored from a backup, hears nothing against its stale copy from them, and can move that on.

**Cause.** After a restart of all its nodes a site waits only for the registrars, and not for every site, so that a power cut does not hold all its moves while any site is silent.

**Status** open, and shown only in the model. Waiting for every site, as a forced ledger does, should close it. That was not chosen for a plain power cut.

**Test.** `TestASiteThatIsRestoredBeforeARegistrarHasHeardOfAMoveHarmsNoOther` in `spec`.
