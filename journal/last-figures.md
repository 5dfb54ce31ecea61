# The last figures of release 6

Several figures in the manual were of earlier commits, and the comparison with QEMU was of an earlier release. These runs repeat them beside 7abad894.
Real processes ran on fresh virtual machines of 32 EPYC cores that did nothing else. Seeds were chosen beforehand, and every run is reported.
[performance.md](../docs/performance.md) has the main figures, and this page has the rest.

## An overloaded link

The manual's table of a whole site was of d8f6248. 7abad894 still gives its shares, but this release does not. These are seeds 1, 2 and 3, at d6e4e299 and likewise at a6f23d43.

| On time, % | 7abad894 | Now |
|---|---|---|
| As assumed | 98.67, 98.67, 98.67 | 99.05, 99.05, 99.14 |
| Commuters × 1.1 | 98.61, 98.53, 98.44 | 98.70, 98.79, 98.79 |
| × 1.25 | 96.35, 96.42, 96.42 | **95.89**, 96.19, 96.04 |
| × 1.5 | 93.21, 93.02, 93.08 | **88.52, 88.45, 88.58** |
| × 2 | 80.76, 80.95, 82.14 | **79.57, 79.00**, 80.70 |
| Churn × 2 | 86.00, 86.57, 86.95 | **85.81, 85.62**, 86.10 |

With triple churn and seed 1, the share at 100 Mbit/s fell from the 75.1% that the manual had to 68.5, and at 200 from 94.9 to 93.5. In the table of sizing.md, every site has the faster link.

The fall at 1.5 times came with the core: 2a47972b has 88.3%. I suspected off-site copies, and then the second deadline. Both guesses were wrong. These have one change each, with seed 1.

| Change | On time, % |
|---|---|
| None | 88.5 |
| No off-site copies | 88.7 |
| No second deadline for small moves | 88.6 |
| No room left for acknowledgements | 88.5 |
| No impatience | 88.5 |
| A `turnWeight` of 1 | 88.5 |
| A `churnWeight` of 1 | 88.1 |
| `missedWeights` that rise by a tenth for each late trip, as in 7abad894 | **92.3** |
| The same, all 1 | 92.3 |

So four points of the 4.7 are the price of [fairness](moving-ahead.md). 7abad894 made most analysts late every evening, and few other regulars. Now the median analyst is on time, and their copies displace those of several lighter users each.
The weights stay, because the month has a goal for its unluckiest regular. Weights that shrink while a link is overloaded have not been tried. I traced only this row.

`TestNoDaysOnTimeShareFalls` did not notice, since it plays one day, and the weights need two late trips.

## The whole map

| northlake.toml, seed 84101 | a6f23d43 | 7abad894 |
|---|---|---|
| Longest freeze, ms | 358 | 213 |
| Busiest idle link, % | 0.43 | 0.26 |
| Longest outage after an owner's fault, s | 5.3 | 5.2 |
| Longest wait for a disk, ms | 390 | **564** |
| The lab's longest sync, ms | 400 | 1,107 |
| The whole run, s | 486 | 458 |
| Its CPU, as the machine counts it, s | 8,136 | 8,035 |
| Seconds that the cores waited for the host | 149 | At most 33 |

Two of 7abad894's seven violations were read, and both are waits for the lab's one disk.

The moves and freezes of a6f23d43 were a third to a half longer. **That is one pair, and I did not find the cause.** [b1aef3a6](rush-with-the-core.md#the-days-and-the-whole-map) had 7abad894's times, on a tmpfs.
So the likely causes are the host, and the syncs of 12,000 first off-site copies on one shared disk. Those copies would also explain the idle link and the daemons' CPU. The CPU that [was lost since 044f7a6](costs-of-version-5.md#the-whole-city) has not been won back.

## The rush hour

6242dbd0 ran once, with seed 84201, while a guest's image was built beside it on a tmpfs. It met every goal. Its freezes had a median of 86 ms and a p99 of 154, its slowest move took 33 s, and no disk waited over 213 ms.
The host counted 3,588 s of CPU with that build, and withheld 106. The daemons took 1,659, which is more than bf041814's 1,246 to 1,595. [The other commits' runs](earlier-figures.md#the-rush-hour-at-bf041814) have their seeds.

## The days

day.toml and day-crowded.toml ran at once with a6f23d43, on ten cores each and one disk. day.toml met every goal, by less than one move. Its freezes had a median of 95 ms and reached 256.
day-crowded.toml had played its day when my limit of 880 s ended it, during its cleaning up. So it wrote no report. A second try, with 6242dbd0, ended in the same way. It needs 16 minutes, and [its last figure](rush-with-the-core.md#the-days-and-the-whole-map) is of b1aef3a6.

## Fast links and patches

Both used self-contained forms of the scripts in `experiments`. The first visit meets the earlier goal of 2.5 times, and misses the later one of 3.5.
The drain of eight froze its desktops for at most 14 to 23 ms, and 7abad894's for 73 to 164. On ten cores the sender and the receiver took 8.3 core-seconds for each GB of a first visit, against 15.9.

## The comparison with QEMU had stopped working

`tools/versus` could not start a guest, with 7abad894 either. Its wrapper had each QEMU connect to the tool, and the filter of system calls has since forbidden that. No test runs the tool against a cluster, so nothing noticed, and the first try at these figures was lost.

The filter lets a wrapper add a listening socket, so now each QEMU listens and the tool calls it.
The two sides had also drifted apart. Driftdesk's guests have had one emulator thread since before 7abad894, and a newer processor since. Both sides now have one thread and the older processor.

## Against QEMU

All of these ran at once, with their data on a tmpfs, and beside day-crowded.toml on nine other cores. 6242dbd0 and QEMU's `best` shared nine cores for both slow links, where the tool's page asks for 16.
7abad894 had four cores and the mended line. The fast link had ten cores, `fast-zstd-tls` and `-stay 20s`. A cell has each move's seconds, its freeze in milliseconds and its MB.

| | 6242dbd0 | QEMU | 7abad894 |
|---|---|---|---|
| 20 ms, first visit | 12.85, 265, 83; 12.57, 274, 88 | 31.61, 339, 371; 36.62, 333, 399 | 11.24, 173, 107; 13.09, 119, 114 |
| Return | 0.96, 239, 6; 1.87, 248, 8 | 30.39, 245, 354; 30.52, 322, 364 | 1.04, 209, 5; 2.20, 237, 6 |
| 80 ms, first visit | 18.12, 331, 83; 13.42, 383, 88 | 37.27, 510, 377; 44.61, 1,116, 402 | |
| Return | 1.78, 293, 5; 2.95, 320, 8 | 46.89, 2,863, 400; 39.03, 2,936, 396 | |
| Fast, first visit | 2.04, 178, 203; 2.10, 196, 197; 1.95, 216, 202 | 1.43, 100, 381; 1.51, 99, 386; 1.71, 104, 391 | |
| Return | 0.49, 194, 6; 0.43, 170, 6; 0.44, 197, 9 | 1.45, 94, 362; 1.34, 50, 363; 1.76, 151, 362 | |
| Drain | 1.58, 224, 21; 1.63, 196, 57; 3.02, 286, 59 | 1.85, 125, 375; 1.86, 76, 381; 1.95, 91, 384 | |

Before a return, 6242dbd0 had copied 1 to 10 MB ahead. The tool moves one guest, so a drain of eight real ones has not been compared.

- **A first visit no longer fills its link.** It sends under a quarter of QEMU's bytes, and a quarter less than 7abad894, but is no quicker than 7abad894. Its 85 MB need 7 s, which would meet the goal. I suspect the encoder on these few cores, and took no profile.
- **Its freeze is about 120 ms longer than 7abad894's,** and a return's about 20. That is two moves each, and is not traced.
- **No guest of Driftdesk's passed the closing check.** On the fast link, 6242dbd0's had the same processes and a working Firefox and terminal, but Calc did not save within a minute. QEMU's guest passed there. 7abad894's failed at Writer.
  On the slow links, my limit of time ended the checks of 6242dbd0 and QEMU, and with them the check of the shapers' lateness. Every move arrived.
  A guest with one thread is slow, and [this check has lost keys before](against-qemu.md#wrong-turns). But the pictures were not kept, so a fault of Driftdesk's is not ruled out. Run the tool again with no limit, and look at them.

## The manual's other numbers

The limits and times in the README and `docs/` were read beside a list of the code's constants, and none that I could match was wrong. Numbers that follow from several constants were not worked out again.
The table of sizing.md repeated two figures and was out of date, and the wait in a reload stood in three places.
I found no source in the journal for the daemons' 6 to 9 cores in sizing.md, which now says that they are of an earlier release.
