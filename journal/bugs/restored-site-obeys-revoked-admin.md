# A restored site that was cut off obeyed a revoked admin

**Found by** a reading of the manual's limits at 044f7a6.

**Status** fixed for every restore that is announced or shows. An unannounced snapshot of whole disks is outside [the assumptions](../assumptions.md).

**How it shows.** A site is restored with its roster, and reaches no other. An admin who was revoked since can give most orders there, and after `site recover` or `site declare-lost` gets into desktops too.

**Cause.** Only the calls that open a desktop or let someone in wait for the roster to be compared, so that an operator can still end that wait.

**Fix.** Once replicas are found to be copies, or an answer contradicts the ledger, every call above a viewer's waits, those two included. So does every order in a review's first 3 s, in which the replicas are read.
The way out is a file in the node's `run_dir`, named for one credential, which only somebody at the machine can create.

**Cost.** An admin of a restored site that is cut off must log in to its nodes. After a power cut, orders wait for a round trip, or for 3 s with no WAN.

A site that had no desktop showed nothing, even after `node restore`, until [the data folder got an imprint](restore-of-every-site-revives-tokens.md).

**Why an unannounced snapshot stays.** It looks like a power cut. The same rule would make every `site recover` at a site that is cut off need a login, where 044f7a6 documents it as a plain command.

**Tests.** `TestASiteThatIsRestoredWithItsKeysOpensNothingToThoseWhoWereRevoked`. `TestARestoredSiteThatHasNoDesktopAndHearsNoOtherObeysNoRevokedAdmin`.
