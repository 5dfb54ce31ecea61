# Clocks that were briefly ahead made a site forget live tokens

**Found by** a reading of the code, and shown by a tester of release 6.

**How it showed.** A site's clocks were three days ahead for some seconds, in which somebody else's tokens were revoked. Alice's token for 12 hours was then gone from `token list`, and did not open her desktop once that was restored. Revocations and barred credentials were forgotten by the same rule.

**Cause.** The ledger forgot whatever had expired by two nodes' clocks, and a site's nodes share a time server.

**Fix.** It also keeps a date of its own, and goes by the earlier. Each hour the leader moves that on by what its monotonic clock has counted, plus a sixteenth to make up for outages, and never past the time of day.

**Rejected.** A countdown for each token, as deletions have, would take an entry for each of thousands. Pulling the date back to a clock that is behind would leave it there for years.

**Cost.** One entry an hour. What has expired stays on record for up to an hour longer, or after an outage for longer still, and opens nothing.

**What is left.** The date starts from the clock of the node that founds or upgrades the site. If that is ahead just then, only the old rule holds until the true date has caught up.

**Tests.** `TestClocksThatAreAllAheadMakeTheLedgerForgetNothing` and `TestALedgersOwnDateKeepsUpWithTimeAndNotWithClocksThatAreAhead`.
