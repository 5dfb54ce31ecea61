# A late purge took a standby from after a restore

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a desktop is deleted and restored, and is then copied to a site that the deletion has yet to reach. The deletion erases that standby, which may by then be the last copy.

**Cause.** A purge gave up any standby, on the ground that it could be sent again.

**Fix.** The record keeps the latest epoch in which its standby was begun, and an earlier deletion spares it.

**Cost.** One more field in a standby's record.

**Test.** `TestALatePurgeSparesAStandbyFromAfterTheRestore` in the ledger.
