# A late node made an upgrade from protocol version 2 look like a restore

**Found by** a tester of the core, at 77613513.

**How it showed.** A cluster of cf2d4c0 was switched off and started on this release, and a site's fourth node came 20 s late. A sound standby was set aside under an alarm. Nothing was lost.

**Cause.** The [first fix](cold-upgrade-taken-for-restore.md) put name syncs off for 10 s, and then gave the failover's epoch away. The desktop cannot boot before the upgrade, whose review heard that epoch back.

**Fix.** The site answers at once, with the epoch that the review will compare with, as it does for a held desktop. The wait is gone.

**Cost.** None.

**Test.** `TestAFourthNodeThatIsLateToStartOnThisReleaseMakesNoRestoreOfIt`.
