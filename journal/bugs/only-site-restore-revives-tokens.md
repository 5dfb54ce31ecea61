# A restore of a cluster's only site revived revoked tokens

**Found by** a tester of 044f7a6.

**How it showed.** The revoked token opened its desktop seconds after the restore.

**Cause.** The review had no other site to ask.

**Fix.** From protocol version 5, an only site notes its live tokens when it restarts, and revokes them all once a failover finds that two replicas are copies of their files. That comes before the desktop boots.

From version 6 it [suspends them instead](../without-proof.md), and holds operators back too if its keys were restored.

**Rejected.** Shutting tokens after every restart of the whole site. Each power cut would keep all users out until an operator came.

**Cost.** After such a restore every user needs a new token, and after a move of all data folders at once an operator must say so. **Still open:** a snapshot of whole disks leaves the same bytes as a power cut, and so does not show. Nor does a restore of all of several sites, or of an only site that has no desktop.

**Why snapshots have no fix.** Take a snapshot at one moment. In one history the power fails then. In the other a token is revoked, and the snapshot is put back. Every disk has the same bytes in both, no memory is left, and the revoked user sends the same request.
So the site answers both alike. It can refuse the second only by refusing every user after every power cut, which breaks the promise of recovery with no operator. Only a record outside those disks, such as a second site, tells the two apart.

**Test.** `TestRandomRestoresOfTheOnlySiteReviveNoTokenAndMereCopiesEndNone` and `TestAnOnlySiteLetsNobodyInAfterASignOfARestoreUntilAnOperatorSaysWhichItWas`.

That snapshots are announced is now an [assumption](../assumptions.md). `TestASnapshotOfTheOnlySiteRevivesATokenOnlyIfItIsUnannounced` shows both sides of it.
