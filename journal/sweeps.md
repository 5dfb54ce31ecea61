# Sweeping the rush hour

## The problem

A day's real churn is a guess, and so is the share of first visits. The sweeps and the variants come to over 40 runs of 7 minutes. rush-hour.toml needs 35 GB of disk,
and the machines that could be had many at a time had 8 cores and 24 GB free.

## Making it smaller

| Way | Regulars' p50 and p99 | Freeze p99 | Like the full size? |
|---|---|---|---|
| Full size, 32 cores, at the time | 0.49 to 0.61 s, 2.3 to 3.7 s | 157 to 161 ms | |
| Half the state, with the clock twice as fast | 1.7 and 2.2 s, 6.4 and 6.7 s | 315 and 333 ms | No |
| Half the state, half the link, the same clock | 0.66 s, 2.4 s in seed 1 | 155 ms | Yes: seed 2's slowest move took 51.9 s, against 51.6 |

I tried the first because it halves the run too. It keeps the link's load, but doubles the moves in a second, and eight cores could not keep up. Halving the link keeps every time as it is, and halves the work.
Incompressible content still filled the disk at half size, so it ran at a quarter.

## What it showed

The results are in `docs/performance.md`. The variants ran at e08d317 beside their own control, and the sweeps at 0ff96ee.

I expected the morning to be what gives first, since it has the first visits. It is the workday: all 60 desktops refresh their home standbys through downtown's one uplink, which is 82% full at the usual churn.
At double it is full, and what it could not send lands on the evening, which then lasts 87 s in place of 26. The night has room for about 2.7 times the usual.

Seed 2's slowest move, 51.6 s against a goal of 50, is the link's doing. Its three first visits are the largest of the three seeds, 401 MB, and are all requested in the first 3 s.
With the regulars' share, 593 MB crossed the link in that morning, which takes 47 s.

A trial run before the closing measurements found that a new rule about free disk refused half of the morning (`placement.md`).

## The machines' own disks

Five of about 50 runs on those machines had waits of 0.5 to 1 s for a disk, while the lab's own sync of one block took 0.44 to 0.76 s. Two were thirty.toml with the file system nearly full.
With 3 GB more room, its three seeds were run again with the disk's counters sampled. They had no violation, and the nodes wrote about 30 MB a second between them, so I blame the machines, without proof.
A sixth run, with no schedule, had two such waits and no slow sync.

## Which tokens a late revocation ends

These passages were taken from the manual for release 6.

A site that hears late that all a user's tokens were revoked ends each one that it cannot prove to be younger than the command. It goes by the time that has passed on each node, so it misses none if the sites' dates differ.
A token that was issued after the command is spared, wherever its desktop has gone. So that this is certain, issue it while its desktop is at a site that answered the command.
One from a site that had not heard is ended too if all that site's machines have rebooted since, or if it came within the first tenth of the wait.
