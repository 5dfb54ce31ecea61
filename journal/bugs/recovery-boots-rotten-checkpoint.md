# `desktop recover` used a rotten checkpoint while another node had it sound

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a rollback read only the blocks that it had to write, so rot elsewhere in the checkpoint was found only after the boot.

**Cause.** Nothing read the checkpoint through.

**Fix.** Each node in turn reads its copy, and the first sound one is used. If none is, a node pieces one together from its neighbours' sound blocks, and goes on even if it cannot, since one block is a lesser loss than the desktop.

**Cost.** A recovery reads the whole overlay once.

**Test.** `TestARecoveryPassesOverCheckpointsThatHaveRotted` on real nodes.
