# After a second restore, two sites each place a desktop at the other

**Found by** a tester of the fixes, from a lead of a tester of the operator's tools.

**How it shows.** Sites a and b are restored to before moves that ended at b, and then a alone to after them. The desktop runs nowhere, is not listed, has no alarm, and cannot be recovered until b has had a power cut.

**Cause.** A site disowns a desktop only in a review of its own, and b holds none.

**Fix.** A review notes each desktop that the ledger places at a site whose answer is behind that, and tells that site until it has accounted for it (N10). That site begins a review that holds nothing. It announces the desktop as lost, so that it can be recovered, unless a third site has it in an earlier epoch. That one is then told to outrank the rest.

**Rejected.** A full review at b, which would weigh its running desktops against the history that was undone.

**Cost.** One more pass over the ledger for each part of an answer.

**Test.** `TestASiteAccountsForADesktopThatOnlyAnothersBackupPlacesThere`.
