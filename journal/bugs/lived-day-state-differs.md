# One cutover of the lived day had two different hashes

**This is open, and its cause is not known.** It has no test.

**Found by** [the lived day at full size](../real-lived-day.md#the-runs-after-the-changes), at e7e9b37a on seed 7301.

**How it showed.** The checker had one `same-state` violation: staff-30 "left suburb-2/2" with hashes that were not those that its next process reported.
My script cut the message short, and the machine was gone before I read it. So I do not know whether the memory, the disk or the count of steps differed. All 192,656 acknowledged writes were read back.

**What is known.** By the clock it was between a minute before the day began and 40 s after. That desktop is not woken so early, so it was a cutover while awake: a rebalance, or its move ahead. The disk was 87% busy in the day's first 28 s, as desktops first fell asleep.
The changes that the run was made for act at a sleep or a waking, and on snapshots' turns on the link. None touches a cutover's checksums, but they may have changed the timing.

**What was tried.** The first 90 minutes were played three more times at full size, without the later events. Their 324 cutovers and 587 wakings had no such violation. One of the three had one violation of another kind, which the script did not print.
Seed 7302 had none in 404 cutovers and 734 wakings, and nor had the two runs at 1e84430c.

**Guesses, none of them tested.** The old process hashes its disk after the cutover, through a replica that something may have changed by then. That would be a false alarm. The run also had [the pool of blocks](../../experiments/pool/README.md), which no release has. A true difference is not ruled out.

**Next.** Repeat `experiments/lived-day/play.sh 7301` of [the patch](../../experiments/variants/lived-day-trace.patch), and keep `out.txt`, the report and the trace.
