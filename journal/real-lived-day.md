# month-day-lived.toml on real nodes

The first runs had 90.3%. [The bytes were then counted](#the-bytes-beside-the-simulators), and [the runs after that](#the-runs-after-the-changes) had 94.3 and 93.4.

## The problem

The lived day's only figures on real nodes were [54.9 and 44.7%](sleep-in-the-lab.md#runs), from a shrunken copy on an overloaded machine. They could not say whether sleep was to blame.

## Method

Commit 1e84430c played all 219 people at the file's sizes and links, on a fresh virtual machine with 32 EPYC cores that did nothing else. The seeds 7301 to 7303 were chosen beforehand, and no run was repeated or left out.
A run takes 14 minutes, so there was time for three. **Seed 7303 was not played,** and a control without `sleep_after` took its place.

[lived-day-trace.patch](../experiments/variants/lived-day-trace.patch) adds the scripts, which have since been extended. Apply it to e7e9b37a, and as root run `experiments/lived-day/build.py`, and then `experiments/lived-day/play.sh 7301`. They differ from the plain file in these ways.

- The day begins at 23:00 and lasts 20 hours, and so does its simulation.
- The disk had 79 GB free, so stores kept their large records in [the pool](../experiments/pool/README.md), which took 25 to 28 GB of a tmpfs. Saves, ledgers and the rest were on ext4. So the disk had less to do than it should.
- Moves are cancelled two hours after the day's end, or three in the later runs, and not a day after. That changes no trip's lateness, but can keep a desktop from coming.
- Each step of a move is written to a trace.

## The runs

| | Seed 7301 | Seed 7302 | 7301 without sleep |
|---|---|---|---|
| On time, % (goal 94) | **90.3** | **90.3** | 91.0 |
| Simulated | 99.3 | 96.5 | 93.9 |
| Late trips and sittings, and of those the evenings | 27, 24 | 28, 24 | 25, 16 |
| Of those, late in the simulation too | 1 | 9 | 5 |
| Desktops that never came | 0 | **7** | Not read |
| Valid, and violations | Yes, 0 | Yes, 0 | Not checked |
| Wakings compared, and the median that a user waited for | 740, 76 ms | 731, 82 ms | |
| Longest freeze, ms | 401 | 280 | Not checked |
| Seconds that the cores waited for the host | 22 | 31 | 1,625 |

**Both runs miss the goal, and are 9.0 and 6.2 points under their simulations, where three are allowed.** The control is 2.9 under its own, though its host was busy. It was ended at its last trip.
So sleep gains 5.4 points in the simulator on that seed, and gained nothing on real nodes. That is one pair of runs.

## Where late trips' time went

Each moment of a late wait is given to the last step that its move had begun. A trip is late after 7 s, and one whose desktop never came counts for 60.

| Seconds, summed | 7301 | 7302 | Without sleep |
|---|---|---|---|
| Queued for the link | 839 | 980 | 964 |
| From its turn to its first round, which includes being put back in the queue | 148 | 253 | 104 |
| Sending | 171 | 132 | 344 |
| Falling asleep | 9 | 35 | |
| Loading, saving on arrival, the cutover and the rest | 11 | 25 | 14 |
| The median late desktop had left to send, MB | 8 | 10 | 24 |

**The suspect was wrong.** A move asleep does write two whole copies, but at 128 MiB that took 0.5 s at the median and 1.3 s at p90. Late trips spent about a second on it in all. One copy took 0.15 s at the median.
A copy took up to 13 s in the hour of the dead node. Falling asleep was the largest part of one late trip in each run.

**The evening is bound by downtown's uplink.** On seed 7301 its scheduler counted 5.3 to 5.5 MB/s of 5.8 in every hour from 09:00 to 17:00, with about 10 cores busy.
On seed 7302 desktops' batches came to 1,230 MB from 07:00 to 16:00, which is 4.9 MB/s, and 89 MB of it was renewals of off-site copies. Moves then still had 683 MB to send, and 652 without sleep.
That is two minutes of the link. People leave within about one, and the cut takes 9 s of it.
Three of the four late evenings that were followed step by step had 9 to 11 MB left as they began to go ahead, and were still queued when their users came home. The simulation had those three on time.

The mornings were nearly as simulated: with sleep, two arrivals were late on seed 7301 and none on 7302. The control had six.

## The bytes beside the simulator's

The trace was given each batch's pages, each grant, each snapshot's part, each kind of message, and every packet on downtown's uplink. The simulator writes its rounds to the same file, and `account.py` sets the two side by side.

The work was done on a part, on four cores of a busy machine. A quarter of the people on 18 nodes starved, and was ended at 14:00. An eighth on 4 and 3 nodes, with 6.25 Mbit/s downtown, kept its link full.
Its desktops cost what the simulator says, to about a tenth, so no encoding and no waking was to blame. It showed three differences, and reading the code a fourth.

| Difference | Change | In the simulator, by itself | On the eighth |
|---|---|---|---|
| A sleep and a waking each begin an epoch, whose senders knew nothing. Each asked its keeper what it held, ahead of all other copies, and a move was until then sized as a first visit: 85 MB, for 3 | A sender takes over its predecessor's mirror | 0.6 points | 21 copies had to ask, for 71 |
| They also forgot which pages keep changing. So a sleeper sent those, which [the policy avoids](leaving.md) | The pages' history is passed on | 0.3 | 4,700 pages were copied ahead whole twice, for 5,900 |
| A snapshot's part claimed 64 KiB or more, so its idle stream held a lane through each round trip, and for half a second after | It claims its own bytes | It has no snapshots | Such streams held under 1 MB of 120 from 10:00 to 16:00, for 3 |
| No node told the policy that a desktop was asleep, so a sleeper stayed while the way back was behind | They do | 0.1 | |

The simulator's figures are means of seeds 7301 to 7306, with a simulator that was made to forget as the nodes did. It has 98.5% as it is, 97.5 with all three faults, 97.0 with 8% less link, and 96.0 with both.
To forget a refresh's own record of churn costs 0.1, so that is still forgotten.

**The eighth's score did not move:** 16 late trips and sittings for 34 trips, before, after the first and third changes, and after all, where its simulation has 8. It is no guide to the score. A heavy desktop changes faster than a lane of that link, and a cutover's datagrams do not shrink with it.

## The runs after the changes

Commit e7e9b37a played them in this order, by the same method. The seeds were chosen beforehand, and 7301 is also the eighth's. There was no time for the lived day's 7303, or for a run of each change by itself.

| | Lived, 7301 | Lived, 7302 | month-day.toml, 7301 |
|---|---|---|---|
| On time, % | **94.3** | **93.4** | **87.3** |
| Goal | 94 | 94 | 88 |
| Simulated | 99.3 | 96.5 | 90.1 |
| Late trips and sittings, and of those the evenings | 16, 13 | 19, 15 | 36, 28 |
| Of those, late in the simulation too | 0 | 9 | 16 |
| The median late desktop had left to send, MB | 14 | 21 | 22 |
| Desktops that never came | 0 | **1** | 0 |
| Violations | **[1](bugs/lived-day-state-differs.md)** | 0 | Not checked |
| Longest freeze, ms | 226 | 285 | Not checked |
| Seconds that the cores waited for the host | 189 | 407 | 1,271 |

The lived day gained 4.0 and 3.1 points, in one run of each seed. That is more than the simulator gives the changes, and the spread between runs is not known. **It is still 5.0 and 3.1 points under its simulation.**
The run of month-day.toml reached its limit of 15 minutes while it cleaned up, so its score is from its trips alone.

| MB out of downtown from 10:00 to 16:00, of a link's 1,055 | Lived, 7301 | Lived, 7302 | month-day.toml |
|---|---|---|---|
| Batches, real and simulated | 939, 984 | 938, 987 | 946, 982 |
| Of those, off-site renewals | 68, 87 | 80, 78 | 62, 53 |
| Streams' data on the wire | 966 | 973 | 986 |
| Acknowledgements, and short frames | 19 | 19 | 20 |
| Small datagrams | 38 | 38 | 29 |
| Large ones, such as sprints with their parity | 5 | 6 | 5 |

| MB out of downtown for each desktop that left in the evening, real and simulated, on seed 7302 | 53 clerks | 79 staff | 14 analysts |
|---|---|---|---|
| Copied ahead | 10.3, 10.5 | 11.7, 13.5 | 10.7, 20.6 |
| Off-site renewals | 0.3, 0.9 | 0.5, 1.1 | 3.3, 3.8 |
| Left as its move began | 1.3, 0.6 | 2.7, 1.8 | 24.6, 18.5 |
| Sent by moves | 1.6, 0.7 | 3.3, 2.0 | 29.1, 19.7 |
| Of its whole pages, those that the same node had sent before, real only | 6% | 9% | 7% |

On seed 7301 the staff had 4.7 MB left for a simulated 2.3, and twelve had over 5 MB, for five. What a desktop made was not counted apart from what it sent and had left.

**The link is now full, and the largest waste that is left is small datagrams.** They take 3.6% of it, which is most of the 4.6 to 5% that batches lack. Three fifths are demands and grants, and a third are snapshots' surveys, which come 128 times as often here as in a true day.
Neither was changed. Nor was this: when a user asks for a desktop that is already going ahead, its session is closed, and the new move greets and asks again.

## The three puzzles of the first runs

- **"Does not hold the disk yet" is a rebalance.** All 52, 54 and 55 were moves inside a site. The memory arrives before the new replica is level, so the host declines to open an attempt, and the move tries again. Nothing is paused or written to the ledger, and such moves took 0.2 to 0.3 s at the median. It was left as it is.
- **The move of 254 s was very probably the script's own mistake.** It timed a move from the start of any earlier one that had been cancelled. Counted that way, these runs have one of 243 s that took 2, and one of 181 s that took 54. The longest lived move took 84 s.
- **The seven desktops were very probably cancelled by the script,** 56 s after the day's end. On that seed the queue now keeps the link full until about 72 s, with less to send than it had. The old traces are gone, so neither can be shown on them.
  One sitting of seed 7302 still had no desktop. It began just as downtown was cut off, and was not traced further.
