# Bulk work gives way

Desktops waited 0.5 to 1.6 s for their disks, and two froze for 575 ms, when a small machine booted or received dozens at once. The lab hid most of it, by starting only a few of set-up's moves at a time.
I took that limit away and ran `rush-hour.toml` at half its sizes and rates, which is what fits on a small machine's disk: 97 violations, a freeze of 768 ms, and 582 abandoned attempts.

## What to go by

| Option | Verdict |
|---|---|
| A fixed number of workers or bytes a second | Wrong on every machine but one, and blind to other nodes and guests that share it |
| The machine's load | It says nothing of the disk, and is hard to read under a cpuset |
| Low-priority threads for bulk work | A starved thread that holds a lock, or that the collector waits for, stops the whole Go runtime |
| A queue with priorities | Pieces of work nest, and a small one would wait behind a large one |
| **Rests, whose length follows the waits that desktops really see** | It needs no setting, and a calm node rests for nothing |

The waits are a desktop's write, a sync, and the control plane's wait for a core. The last is what a freeze consists of: a cutover needs about ten wake-ups in a row.
I never reproduced the 575 ms exactly. The long waits that I could trace were a whole daemon waiting for cores, and not one slow step.
Each wait counts from its recent minimum. Otherwise a disk that is always slow would keep moves at their floor for ever, to nobody's gain.

## What went wrong first

- **Rests were capped too low.** Dozens of pieces that each rest for a short while still fill the machine. A rest now grows with the number of pieces, up to 3 s.
- **Pacing a standby's flush** made its rests add up to more than the 6 s for which a sender waits. The transfer broke off and began again, which was more work. It is not paced.
- **Halving was too slow** for a wait of several hundred milliseconds. The cut is now in proportion to the wait, and one of five times the tolerance may take the share to a sixteenth of a core.
- **Only long rounds were paced.** A trace of the Go runtime in the first ten seconds showed the daemon stopped as a whole: several threads were copying megabytes into fresh pages, the kernel had taken them off their cores, and
  the collector waited for them. Every round that is not near a pause now works in small batches.

| Half-size set-up, all moves at once | Violations, in each run |
|---|---|
| No pacing | 97 |
| Pacing, with the sender of that time | 1, 0 |
| The new sender, whose short rounds were not paced | 8, 7 |
| With [fewer fine heartbeats](crowd.md#the-lab-was-part-of-the-load) | 2 |
| Cuts in proportion | 1, 0 |
| Small batches | 0, 0 |

The single violation in the second row was a user's wait of 3.1 s. I suspect that the link's estimated rate had collapsed, since a starved node looks like a long queue, but it never came again.

## Is pacing what makes a rush slow?

With no violations left, the half-size rush missed its goals for speed: the regulars' median was 2 to 12 s, with every core busy. I suspected that a 15 ms wait for a core was too small a reason to slow moves.

| On the slower machines, one run each | The morning's 60 moves | `stampede.toml` |
|---|---|---|
| Tolerances two or three times as wide | 13 had ended after 45 s | 67 violations |
| No pacing at all | 15 had ended after 40 s | |

So the tolerances stayed. These runs say less than they seem to: the logs of a third such morning showed another loop. Starved nodes were judged to be ailing, their standbys were copied whole to
other nodes, and moves were turned away 549 times meanwhile. A standby now stays with its holders when all of them ail. I have not repeated the comparison since.

A profile of such a morning is flat. The stand-ins take 1.9 cores, the shaper 0.85, and the Go runtime's monitor and scheduler a quarter of everything.
Moves that wait add to all of those, through their fine heartbeats and their users' traffic across the WAN. So a machine that once falls behind stays behind until the requests stop.
It is still open whether the load that a move waits for should be paced. Leaving it unpaced helped one rush on a slow machine, from 85% on time to 98%, but one stampede then had 122 violations.

## Counting cores under a cpuset

`parallel.crowded` held all of the machine's runnable threads against the cores of its own cpuset, so on 4 cores of a busy 32 all long work rested. The kernel does not count threads by core.
It now reads each core's busy time: while its own cores have idle time nobody waits for them, and otherwise it takes the others' busy cores off the count. That errs towards resting.
