# The whole of month-day.toml on real nodes

## The problem

The month was won in the simulator, and real processes had played only half of one day of it, 7 to 16 points short. The whole day did not fit the machine.

## Why it takes so much room

I expected garbage and forgotten copies, and found almost none. A desktop has six replicas of 41 MB, half of it random, and four copies of 20 MB of memory. That is 71 GB as the day begins, and its writes add about half. Checkpoints and layers are hard links.

| Way to fit it | Verdict |
|---|---|
| A better compressor | The stand-in's data is at its entropy |
| Hard links, or a file system that merges equal blocks | Replicas seal their segments at different records. Aligned blocks saved 30% of the disks, and nothing of the memory |
| [One pool of blocks](../experiments/pool/README.md) under all nodes' files | Chosen: 27 GB, and 17 to 22 beside it. It is laid over the source, so that no daemon has a path for the lab alone |

The run still takes about 45 GB of RAM for guests and daemons.

## Method

A temporary trace logged every demand, four plans a second, each step of each move, and the bytes on downtown's wire each second. Trips were then set beside their simulation's, one by one.
Desktops cost what the simulator says, to a few percent, and the same ones went ahead. The gaps were all in how full the link was, and in the machine.

## What was mended

| Loss | Cause | Change | Its gain by itself |
|---|---|---|---|
| The first 27 s of the night, and a dip at each reboot | A new sender fetched its standby's hashes, 1 MB for each desktop, against the other direction and outside its schedule. Its guess lacked the image's pages, and each answer had all 16 children of a branch | The shadow keeps those pages. A question has 4 bytes of each guessed child, and the answer only those that differ | The first 20 s carried 4.2 MB/s, not 0.5. For 64 MiB, 20 to 29 kB come back, and 240 kB with the hints alone |
| Up to a fifth of one direction, while both were full | Acknowledgements take 2.5% of the other direction, which overfilled it. Its queue is in both round trips, so the innocent direction backed off for ever | Each direction leaves room for them | In the afternoon the rate that was found stayed over 5.8 MB/s, where it had sunk to 4.9. Streams gained little, because of the next row |
| 5% of a crowded link | A copy held its lane for 60 ms of greeting | The next begins that much sooner | 5.9 MB/s with one direction full, and 5.65 for 5.55 with both |
| Moves in a brown-out | An eighth of the link hardly outran a desktop | Lanes of at least 512 KiB/s | brown-out.toml's median wait, on seeds 1 and 2: 5.5 and 4.6 minutes, for 7.9 and 8.8 |
| Up to a second after a cut | A move rested after each wait for an answer | The rest counts from the try's start | In `cut.toml` about 21 moves were queued in the second of the link's return, for 9. No more were on time |
| 900 MB sent afresh in the morning rush | The brown-out made downtown's usual queue look two hours long, so off-site copies left it | The queue is judged at the link's own rate | About 60 disks left before, on seed 2, and 27 after, on seed 3 |

[performance.md](earlier-figures.md#a-day-on-real-processes) has a run of each of three seeds. A fourth, of seed 1 with the first two changes, had 80.8% beside another lab.

## Wrong guesses

- That a desktop should not go ahead before its announced reboot. Simulated on six seeds, that only moved late trips into the brown-out.
- That two labs could share twelve cores. The second made loads of memory take 2 to 5 s, and spoiled both runs.

## What is left

**The goal is out of the policy's reach on these seeds,** whose simulations have 84.3, 87.0 and 86.9%. The last run lost no regular in the morning, and eight trips more than its simulation in all. Most were evenings of rebooted or heavy desktops, of about 24 MB each.
With both directions full, streams get 5.3 to 5.7 MB/s, where 5.8 is possible. Over the workday that is about those bytes.

**Off-site copies still leave downtown** for some hours after the brown-out and the dead node, at 1.4 GB between the suburbs. [That turned out to be the rule at work](days-with-copies.md#wrong-guesses).

**Loads stall on a strained node.** When the node died on a busy machine, its neighbours cut their share of bulk work to about half a core, and each load had only its equal part of that. Loads of 0.3 s took 4 to 14, and a dozen moves that had nothing left to send were late.
`awaited-loads.patch`, which is in commit 6c2b1869, gives loads the share to themselves. Loads that were [not paced at all](second-copy.md) once came with violations, so it stays out until it has been measured.

**A queue of small moves uses about 5% more of the link than its simulation.** A cutover costs about 65 kB on the wire, half of it parity, and demands and grants 40 kB/s. On an overloaded link that is a late move in twenty.

**Off-site renewals cost a day of phases what its simulation does not show,** since that leaves them out. In day-crowded.toml with a fifth more commuters, 111 MB of the workday went to desktops that were late anyway, which is about ten trips.
That file had 79.2% on time while renewals bid early, and 82.0% once they waited three hours, against a simulated 89.1. Both had eight shared cores, and the link was 95 to 99% full through workday and rushes. So the cores no longer bind.
day-churned.toml had 75.6% on seed 1, where it had 80.9 before off-site copies, and its simulation has 81.7. Twelve of the sixteen extra late trips were in the evening, which fits that cause, but I did not trace them.

## With the core merged

One run was made, of seed 64521, with [the pool](../experiments/pool/README.md) on a disk and the rest on a tmpfs. **It has no score.** I ended it at 19:21 of its day, with 66 desktops still on their way, because the machine was running out of memory.
It had seven cores of a machine at a load of 140 to 240, and that was too few. Its simulation has 93.1%. What follows is from a trace up to noon.

In the morning 23 moves took over the 7 s that are allowed, where the simulation has no late arrival. In fourteen of them the load of the memory took 11 to 93 s, nearly all after the node's death.
Downtown's nodes then had a share of about 0.27 for two minutes. A calm load of 128 MiB took 0.5 to 1 s on these cores, where the simulator assumes 0.12.

The run had `awaited-loads.patch`, and showed why that was not enough. It covered only the reading of the standby. A stalled load spent up to 30 s in pouring its leftover, up to 43 s in its hash, and up to 79 s behind two such loads.

Now all three steps, and the last rounds at both ends, count as **awaited** if somebody has asked for the move. An awaited piece has sixteen parts of the share for each part of another's. The patch gave loads a whole share besides the others', which could double the work. This leaves the total as it is.

`experiments/crowd/dead-node.toml` ran on two cores with and without it, side by side, and the cores were swapped for each seed.

| A move's median and longest, s | Seed 64534 | 64535 | 64536 | 64537 |
|---|---|---|---|---|
| Equal parts | 6.1, 9.0 | 3.8, 6.9 | 7.2, 11.8 | 12.0, 15.0 |
| Awaited | 3.0, 6.1 | 6.2, 9.2 | 5.7, 13.2 | 7.6, 11.6 |

That is a gain on three seeds of four, with much noise. No promise was broken after the kill. Two cores are too few for the set-up, in which the two sides had 52 and 32 long waits for a disk.
Three earlier pairs, with other sizes and a baseline that also opened attempts early, had medians of 3.3, 8.6 and 26.9 s for 3.4, 12.3 and 30.1, and more such waits: 173 for 117. One of those pairs collapsed on both sides.
The whole day was [played later, on a machine of its own](real-lived-day.md#the-runs-after-the-changes), and had 87.3% for a simulated 90.1.

### Both directions full

Three first visits each way over 100 Mbit/s took 38.2 s with seed 64541, against 37.3 simulated, which is the 2.3% that was seen before. Nothing was changed.
The first byte leaves after 0.49 s: 0.19 to size the desktop, and 0.27 for two dials and a redirect. That is about half of the gap, and a queue of moves hides it.
Between hand-overs the streams had the whole grant. At the first, both directions handed over at once, and the rate that was found fell by up to an eighth for about a second.
