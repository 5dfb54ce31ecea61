# A site's restore that changed no epoch went unnoticed

**Found by** the author of the fix that it limited, from reading.

**How it showed.** All of a site's nodes were restored from one backup, and no desktop had moved, booted or been named since it. The old disks booted, and replaced their later checkpoints at other sites.

**Cause.** A [review](../reviewing-old-ledgers.md) compares epochs and names, and those were all as they had been.

**Fix.** Rule R8. A checkpoint has the position of the last acknowledged write, a desktop carries the positions from which it booted after all its replicas had restarted, and the checkpoint's own node compares them before it lets go.
It must be the acknowledged position: the host's own may be ahead of every disk after a plain power cut. Positions of different sites are not compared, since a standby's terms have the same epochs as its desktop's.

Comparing in the review was rejected. Any node answers for a site and no ledger has the checkpoints, so a node that was down would be missed. Carrying only the latest boot was too: a second power cut would hide the first.

With no standby nothing can show such a restore, since every byte that the cluster has is as after a power cut. Nothing is replaced then, either.

**Cost.** Up to 16 positions in each desktop's record and checkpoint. A checkpoint that outlasts 16 power cuts of its desktop's sites may be set aside needlessly. The alarm comes with the next checkpoint, not at the boot.

**Test.** `TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint` and `TestAPowerCutSetsNoCheckpointAside` in the simulation. The first replaces a test that wanted a mark on a desktop with no standby, which nothing could give it.
