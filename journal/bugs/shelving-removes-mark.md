# Setting a checkpoint aside made a later restart of the daemon reboot the desktop

**Found by** the simulation, in one of 120 random histories of restores during an upgrade. bd0bd81 has it too.

**How it showed.** A site set a later checkpoint aside, and the desktop came there. When a daemon was next restarted, it reported that its copy of the disk had gone back. On a peer that cost a repair. On the host it cost the desktop's memory, if a write was in flight.

**Cause.** Moving a folder aside also removed the mark and the spills of that name from `run_dir`. A checkpoint is moved in a folder of the same name as the replica's, which stays open, and went on setting a mark that had been unlinked.

**Fix.** The mark and the spills go only where the replica's own folder does.

**Test.** `TestSettingACheckpointAsideLeavesItsReplicaTrusted`, in the simulation.
