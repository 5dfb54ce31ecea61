# Spills took twenty times what was counted

**Found by** the review of cf2d4c0.

**How it showed.** Small writes on a stalled disk took 146 MiB of `run_dir`, in 37,255 files, for 7 MiB of data.

**Cause.** Each spill was a file, of at least a page and an inode, and only its blocks were counted.

**Fix.** A file counts as its whole pages and one more. So that small writes do not reach the limit sooner, a file of under 64 KiB is replaced by one that has the next writes too. The format is unchanged.

**Cost.** A spilled write may copy up to 64 KiB.

**Test.** `TestSpillsTakeWhatTheyAreCountedAs` and `TestASpillCountsAsWholePagesAndAnInode` in `internal/lab/sim`.
