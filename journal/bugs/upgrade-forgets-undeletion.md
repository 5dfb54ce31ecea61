# A desktop that was brought back before the upgrade was erased by a later restore

**Found by** a tester of the core.

**How it showed.** Snapshots of whole disks had it as deleted. Nothing noticed that they were put back, and the deletion ran out.

**Cause.** Registrars were told only of orders that were given in protocol version 5.

**Fix.** As a site reaches that version, it tells them of every desktop that has ever been deleted.

**Cost.** One message for each.

**Test.** `TestADeletionFromBeforeTheUpgradeDoesNotRunOut`.
