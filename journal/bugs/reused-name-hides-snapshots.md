# A new desktop hid the snapshots of a lost one of its name

**Found by** reading. No release had it.

**How it shows.** A lost desktop has snapshots at a site with no standby. Once its name is used again, nothing lists or erases them, and they hold up their nodes' removal.

**Cause.** Only a standby kept the name, and a discard reached only the standbys' sites. Any other learnt of it by asking for the name, which by then could be another's.

**Fix.** Snapshots keep the name too, and the refusal says how to save them. `desktop recover --discard` works with no standby, and reaches each site that has any. The layers beneath such snapshots are no longer collected.
They are still left behind if every node that has them is down at the creation while their site answers, or if a node of bd0bd81 creates the desktop.

**Tests.** `TestALostDesktopThatHasOnlySnapshotsCanBeDiscarded` and `TestALostDesktopsSnapshotsKeepItsNameUntilTheyAreDiscarded`, which failed before. No test sees a collection spare those layers.
