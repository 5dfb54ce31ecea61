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

## Copying ahead took the cores that moves needed

On eight slow cores, small moves still missed their 7 s while the link was half idle. The profile was flat, and running the daemons on two processors each changed nothing in a second pair of runs, after a first had looked good.
The schedule was part of it. Moves that are short of cores do not use their grants, so the rest of the link goes to copying ahead, which takes more cores. Pacing then slows both alike.

A busy node now puts off new copies ahead while it sends moves or has just taken one in, for at most 30 s at a time (e58fb9a). Each pair below ran on one machine with one seed, without the rule and then with it.

| On time, % | Pairs |
|---|---|
| day.toml | 86.3 and 97.3; 97.3 and 97.3; 81.7 and 97.7 |
| day-crowded.toml | 77.1 and 91.8; 57.5 and 48.6; 46.9 and 59.8 |
| day-lifelike.toml | 68.7 and 88.2; 82.8 and 70.6; 31.7 and 46.2 |
| day-churned.toml | 77.5 and 76.0; 77.8 and 77.0; 76.0 and 74.8 |

The mean gain is 5 points, and I kept the rule. The evidence is weak: the order was never swapped, and most machines did their set-up faster the second time.
The loss of about a point on day-churned is probably real. There the link is the limit, and a copy that is put off wastes it. That file's violations also rose, from 1, 1 and 0 to 6, 0 and 5.

The lab's nodes need fewer cores before these files say anything steady on such a machine. Five cores of the large machine kept up about as well as eight of these.
