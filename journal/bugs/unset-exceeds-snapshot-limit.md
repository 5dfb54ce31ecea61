# Withdrawing a setting let a desktop keep too many snapshots

**Found by** a tester of release 7, as a lead.

**How it showed.** With `snapshots.daily` at 0 and `snapshots.hourly` at 200, `settings unset snapshots.daily` was accepted, and the counts added up to over 200.

**Cause.** The check of the sum passed over any order that had no value.

**Fix.** It checks the value that the order uncovers. An order that lowers a count is always taken, since two orders at two sites can still cross and leave too large a sum.

**Cost.** None.

**Test.** `TestWithdrawingACountOfSnapshotsKeepsToTheirLimit`.
