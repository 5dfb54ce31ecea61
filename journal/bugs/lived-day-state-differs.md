# One cutover of the lived day had two different hashes

**This is open.** [A false alarm of the checker](#a-false-alarm-of-the-same-form) has been reproduced, and fits all that is known. That it was this one is not proven. [The checker is mended](#the-fix), and the seed has yet to be played again.

**Found by** [the lived day at full size](../real-lived-day.md#the-runs-after-the-changes), at e7e9b37a on seed 7301.

**How it showed.** The checker had one `same-state` violation: staff-30 "left suburb-2/2" with hashes that were not those that its next process reported.
My script cut the message short, and the machine was gone before I read it. So I do not know whether the memory, the disk or the count of steps differed. All 192,656 acknowledged writes were read back.

**What is known.** By the clock it was between a minute before the day began and 40 s after. That desktop is not woken so early, so it was a cutover while awake: a rebalance, or its move ahead. The disk was 87% busy in the day's first 28 s, as desktops first fell asleep.
The changes that the run was made for act at a sleep or a waking, and on snapshots' turns on the link. None touches a cutover's checksums, but they may have changed the timing.

**What was tried.** The first 90 minutes were played three more times at full size, without the later events. Their 324 cutovers and 587 wakings had no such violation. One of the three had one violation of another kind, which the script did not print.
Seed 7302 had none in 404 cutovers and 734 wakings, and nor had the two runs at 1e84430c.

## A false alarm of the same form

A process hashes its disk in the background after it arrives, and takes a block early only before its own writes. If the desktop moves on inside the site meanwhile, the next process writes to the same replicas, and the first hashes those writes as part of its arrival.
The checker allowed for that in the hash of a departure, and not in that of an arrival. So it blamed the move before, which was sound. A sleep and a quick waking should do the same.

[move-on.patch](../../experiments/variants/move-on.patch) has the lab send each newcomer to another node at once, and changes nothing in the product. [move-on.toml](../../experiments/variants/move-on.toml) was played with it on one shared core, once each, without the pool.

| | The checker as it was | With a first patch |
|---|---|---|
| Arrivals still being hashed when the next process started | 3 | 6 |
| `same-state` violations | **3, of just those** | 0 |
| Writes acknowledged, and read back | 2,409, all | 2,830, all |

The first run also had a disk wait of 535 ms. In each violation only the disk differed:

```
staff-1: left suburb/2 with memory 7ca42eea88b331ac9728ddfd475a6333 and disk cdc83630db8e5e9d20c490abfe85dce8 at step 626,
but reached office/2 with memory 7ca42eea88b331ac9728ddfd475a6333 and disk 2c63578a01d484222782419f4a8cbc2c at step 626
```

## The fix

The first patch still compared such a cutover's memory and steps, but not its disk. Searching for the set of later writes that explains the hash would take time exponential in their number.
So the checker now takes the next arrival's hash that nothing has overtaken, and holds that to the acknowledged writes. This covers every block that has not been overwritten since, and any read of the others must still be linearizable.
The same rule covers a second false alarm, which was only read: a replica thaws under a departed process if the desktop returns to another node of its site.

The lab also fails a run in which a node on its machine logs a missed write. The tests are `TestAHashThatALaterProcessOvertakesIsHeldToTheWrites` and `TestAMissedWriteInANodesLogBreaksAPromise`.

## Why it fits

- The steps did not differ, since that would have broken `continuity` too, and there was one violation.
- A wrong block would have broken `linearizable` at the final reading, unless it had been overwritten by then.
- In the simulation of seed 7301, staff-30 goes ahead from suburb-2 to downtown 14 s into the day.
- A move ahead does not end a site's lull, so downtown rebalances while desktops arrive. The earlier runs had over 50 moves inside sites each.
- A busy disk makes hashing slow.

The lived day's first hour was then played once with no patch, on 15 cores, with the pool and a tmpfs. It had seed 7301 and all 219 people, with a quarter of the memory and base image, and half the overlays and rates.
**In its first seconds downtown rebalanced four of the staff, 0.9, 1.8, 2.1 and 2.9 s after they had come from a suburb.** Hashing an arrival took 0.23 s at the median and 0.51 s at most, so none was overtaken. Twice the overlay on a busy disk could well be.
That run had no `same-state` violation in 37 cutovers and 196 wakings, and no node logged a missed write. It had one disk wait of 625 ms. Its staff-30 fell asleep before it moved.

## What is not known

The run's logs are gone, so nothing shows that staff-30 was rebalanced, and **a difference in its memory is not ruled out**. The source's own audit would have logged a missed write, but the lab did not read that.

Reading the code cleared these, and none was tested.

- A refresh or an off-site copy cannot change the replica under a departed process. It is frozen until that ends (`sealedOff`).
- The old process's memory is only read, also as a leftover. The workload takes each page or block for the arrival's hash before it writes there.
- The pool holds only stores' records, which are checked against their checksums as they are read.

**Next.** Repeat seed 7301 with `--keep-logs`: `lab.log` has the time of each `started` and `hashed what came`.
