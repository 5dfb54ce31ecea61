# month-day-lived.toml on real nodes

## The problem

The lived day's only figures on real nodes were [54.9 and 44.7%](sleep-in-the-lab.md#runs), from a shrunken copy on an overloaded machine. They could not say whether sleep was to blame.

## Method

Commit 1e84430c played all 219 people at the file's sizes and links, on a fresh virtual machine with 32 EPYC cores that did nothing else. The seeds 7301 to 7303 were chosen beforehand, and no run was repeated or left out.
A run takes 14 minutes, so there was time for three. **Seed 7303 was not played,** and a control without `sleep_after` took its place.

[lived-day-trace.patch](../experiments/variants/lived-day-trace.patch) adds the scripts. Apply it to that commit, and as root run `experiments/lived-day/build.py`, and then `experiments/lived-day/play.sh 7301`. They differ from the plain file in these ways.

- The day begins at 23:00 and lasts 20 hours, and so does its simulation.
- The disk had 79 GB free, so stores kept their large records in [the pool](../experiments/pool/README.md), which took 25 to 28 GB of a tmpfs. Saves, ledgers and the rest were on ext4. So the disk had less to do than it should.
- Moves are cancelled two hours after the day's end, and not a day after. That changes no trip's lateness, but may be why a desktop never came.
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

## What is not known

- Why the workday leaves more behind than its simulation does. [month-day.toml](real-month-day.md#what-is-left) had a gap of this kind, since streams get less of a link whose two directions are full. A sleeper that is woken after a break might also cost bytes that the simulator does not charge. The simulation's bytes were not set beside these.
- Why 44 to 54 attempts in each run were abandoned, on seed 7302 and in the control because a node "does not hold the disk yet". They took no late trip's time to speak of.
- Why one move of seed 7302 took 254 s.

No fix was tried.
