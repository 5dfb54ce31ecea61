# A disk that was grown while an older site was cut off gave I/O errors there

**Found by** a tester.

**How it showed.** A site missed the upgrade from 5ede9da because it was cut off. `desktop set` was allowed elsewhere, and after a move to that site the new space could not be read.

**Cause.** The guard took a node that had never answered to be upgraded, and a restart forgot what it had heard.

**Fix.** The guard is gone, with the survey of versions behind it. It held back what 5ede9da lacked, and this release refuses to talk to 5ede9da. Left in, it would have taken cf2d4c0 for such a release: during this upgrade `desktop set` and `--ssh-key` would have been refused, and virtual machines would have booted without their network card. A later feature that older nodes cannot run should be refused where the desktop is sent, by the version of that connection.

**Cost.** None. The upgrade from 5ede9da to cf2d4c0 still has the bug, so upgrade every site before growing a disk.

**Test.** `TestAnUpgradeWithholdsNothingThatTheLastReleaseHas`, with the tag `external`, grows a disk during an upgrade and reads it at a site of the last release. No test boots a virtual machine then.
