# Short freezes beside fast moves

## The problem

[Faster moves](fast-links.md) had lengthened freezes: in a drain of eight from 19 to 32 ms to 27 to 40, and in returns from 6 to 10 ms to 10 to 16. The laps in the debug log showed three causes.

- Other moves now used every core, so each short step of a freeze waited for one. A last delta that took 6 ms to send was followed by 28 ms until the arrival.
- The sender had become quicker than the receiver, so a pause could begin while the last sprint was still being applied. Its echo was then 10 to 15 ms, on a path of 0.1.
- Opening an attempt inside a site names the next host's heir. The old host took that node for its own, and began to describe its whole tree to it just as the desktop froze.

## Options

| Option | |
|---|---|
| Raise the priority of the freeze's threads | `pace.Urgent` does that for two of them. The others are any of Go's, at three nodes |
| Leave cores free throughout | It costs as much for two seconds as a freeze needs for ten milliseconds |
| Stop bulk work at the pause | The 40 batches that are under way take about as long as the freeze |
| Stop it from the first sprint that could be the last | Built first. It took a drain of eight from 2,082 and 2,214 MB/s to 2,026 and 1,967 |
| **Turn the first moment that is fit for a pause into one more sprint, and stop bulk work at both nodes from then** | Chosen |

The sender also waits for each sprint's answer, for at most 20 ms. All this holds only where the receiver is near: a LAN's rate, and under 3 ms away.
On a WAN the round trip is most of a freeze, and the link must stay full. A hush ends by itself after 100 ms, and a piece of work waits only for those that had begun.

## Gains

On ten EPYC cores, in two quiet runs of each, with the earlier start of the hush:

| Freeze, ms | Before | After |
|---|---|---|
| Drain of one | 18 and 24 | 10 and 11 |
| Drain of eight, the longest | 26 and 33 | 19 and 27 |
| Drain of eight, the mean | 15 and 15 | 10 and 13 |
| Echo before the pause, the longest | 15 | 3 |
| Return | 10 and 10 | 10 and 10 |

A return's last delta then lost its zstd, but for whole pages: on a fast line, short streams of changed bytes cost more to pack than to send. [performance.md](../docs/performance.md#fast-links-and-drains) has the result.

I also tried sprinting until a quarter as much was left. The last delta stayed at about 200 pages, which the stand-in writes in one step.
