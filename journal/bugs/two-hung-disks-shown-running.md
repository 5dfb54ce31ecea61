# With two hung disks, a stuck desktop was shown as running

**Found by** a tester of the core.

**How it showed.** Both peers' disks hung. A write waited for 45 s while `desktop show` said `running`, and `status` had no alarm.

**Cause.** The wait was told only by an entry of the ledger, which needed one of those disks.

**The fix.** The host adds its own view of the wait to its answers. A node that holds its lease, and has had an entry waiting for 5 s, raises an alarm.

A list first waits up to 2 s for the entries that are on their way. If they do not come, it shows other nodes' running desktops as `unknown`.

**Cost.** A list of a busy site waits for one commit.

**Tests.** `TestAHostTellsOfAWaitThatItsLedgerCannotRecord` and `TestAListDoesNotSayThatADesktopRunsWhileItsLedgerRecordsNothing`.
