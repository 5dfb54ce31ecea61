# Scheduled snapshots failed for ever, in silence

**Found by** a tester of release 6.

**How it showed.** With a volume mounted at `data_dir/snapshots`, none was ever taken. There was no alarm and no line in the log.

**Cause.** A snapshot is made of hard links into `desktops`, which cannot cross volumes. The schedule dropped every error and tried again.

**Fix.** Blocks that cannot be linked are copied. Refusing the layout at the start was turned down, since an upgrade would then stop a node that runs today. Whatever keeps a due snapshot from being taken is logged once, and raises `snapshots-missed` after two periods, but after 30 s at least and 15 minutes at most.

**Cost.** On such a volume a desktop's first snapshot copies its whole overlay. The volume's own free space is not measured, so when it fills the alarm is raised and nothing is thinned.

**Test.** `TestAnArchiveOnAVolumeOfItsOwnCopiesWhatItCannotLink`, and `TestAScheduleThatKeepsFailingIsReportedUntilItGoesOn` in the simulation.
