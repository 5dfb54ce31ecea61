# When the cores give out before the link

## The problem

With the new policy, the simulator had day-crowded.toml at 93%. The first real run on eight cores had about 70%, and 24 waits for a disk. The link was not full, and the cores were.
The same morning on twelve cores had 94.5% and 93.9%, so the policy was right and the machine was too small for it.

The lab makes this worse than a site would. One machine runs every desktop, every daemon and the packet shaper, and a lab second holds 32 seconds' worth of sessions.

## What the profiles showed

I expected hashing and zstd. The moves' own work was about an eighth of the machine.

| Cost | Share | Change |
|---|---|---|
| Garbage collection, at night | 21% of the daemons' time | Small heaps were collected many times a second. 0d59eaa collects less often. |
| The Go runtime's monitor thread | 11% | Each timer of each daemon woke an idle process, and the monitor then polled for a while. |

Timers are many, and none needs to be exact to a microsecond. With half a millisecond of timer slack (17e3479) the kernel wakes a process once for several.
In one pair of runs the daemons went from 3.9 to 2.2 cores at night, and from 4.1 to 2.8 in the morning. The machine's other load differed between the two, so the size of that gain is uncertain.

`crowd.md` and `pacing.md` have the other half of this, which is the stand-ins' heartbeats and the shaper.
