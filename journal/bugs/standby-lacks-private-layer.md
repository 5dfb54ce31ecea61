# A standby had three checkpoints and one copy of its layer

**Found by** the review of cf2d4c0.

**How it showed.** A stopped, imported desktop was copied ahead. Its site was lost, and then the keeper's disk. It was recovered, and never booted.

**Cause.** Only the keeper fetched a standby's layers. The heir got them with the memory, which a stopped desktop lacks.

**Fix.** Every node copies, over the LAN, the layers under each disk that it holds. Having all three fetch them as the keeper does would have crossed the uplink three times. A spare replaces no replica before it has them (R5). `desktop recover` names, and refuses, a desktop whose layers no node has.

**Cost.** A standby's layers take disk on three nodes.

**Test.** `TestEveryNodeOfAStandbyGetsItsLayers` and `TestADesktopIsNotRecoveredWithoutItsLayers` on real nodes.
