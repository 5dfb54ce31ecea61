# A hundred sites again, with a disk for each

## The question for separate machines

[The last run at this size](fleet.md) was of code that was then set aside, and had 1,278 waits and freezes over 500 ms. Up to eight sites shared a disk in it, and it kept no timings, so 93 of them were never explained.
Since then boots take turns, pacing has one queue, and a list takes one round. One machine of 32 cores holds a third of the fleet at most, and all its sites share one disk.

So: if each site has a disk and cores of its own, does scenarios/fleet.toml pass with no violation? Do 99.9% of its 8,000 moves arrive with a p99 under 5 s, do the cut-off site's users work on, and do an operator's lists of 50,000 desktops answer within a second?

The smallest cluster that tells the product's waits from the neighbours' has one machine of two cores for each ordinary site, and four cores for each of the next busiest. The two sites that lose nodes need a machine for each node. With the lab's and the operator's, that is 108 machines and 251 cores.
The seeds are 66101, 66102 and 66103, in that order, and the node that dies is office-1/2. The simulation has seed 66001.

The second run asks whether a poll for users ends the stalls that the first had while its users got their tokens, and how much of the rest was those machines' hosts. It has the same layout.

The third asks whether the waits beside mass reboots, and the slow moves, remain on machines that have cores to spare. The two sites that lose nodes get eight cores a node, and the other offices six a site, which makes 312 cores.
Before it starts, every machine burns its cores for 15 s, and those whose host takes over a quarter are replaced, once.
The simulation of 200 sites outgrew 12 GB on the shared machine after 40 minutes, so it gets a machine of its own beside that run.

The third was spoiled by starved machines, and only the first was valid, so the code that ships has had no valid run. The fourth and last has seed 66104, and asks the third's question again with four cores for each ordinary site. That makes 486 cores.

## Method

`experiments/fleet/layout` founded the cluster, `start.sh` started each machine's nodes, and `watch.py` recorded its cores, stolen time, syncs and daemons. `lab drive` played the scenario without its events, and `trace.py` put each violation beside its machine's record.
The machines were virtual, with EPYC cores, on hosts that they shared with strangers. Each kept its data on an ext4 on a loop device. Round trips were 20 to 80 ms, with up to 0.6% loss and an MTU of 1,500. The link's rate was capped for each machine and region, and not for a whole site.

- The silent site was cut from all others before the first phase, and not from the lab. I did not list that as a fault, so it excused no wait. Its 20 users had signed in before the cut.
- At the rush's 121st second, the dark site's three machines and office-1/2 were cut off, and a second or two later lost their power and their unsynced writes. So their peers heard nothing. The dark site started again 19 s later, where the scenario has 15. The dead node stayed away until the rush was over.
- `operate.py` ran each command four times in the rush, 11 s apart, so no connection between nodes was left to use again. It went through an ordinary site's node.
- `failover_after` is the lab's 3 s, and not the product's 30.
- Desktops have 1 or 2 MiB, and those of a node share one process. So this tests the control plane, and not the data path.

## The four runs

No run is left out but a false start, which is told below. The fourth is the only valid run of the code that ships, and I chose its machines' sizes after seeing the others.

| | First | Second | Third | Fourth | Goal |
|---|---|---|---|---|---|
| The nodes' code | a6f23d43 | That, with the poll | 62407a3f, with the poll | 70265616 | |
| Cores: an ordinary site, a node of office-1, a node of dark | 2, 3, 2 | 2, 3, 2 | 2, 8, 8 | 4, 8, 8 | |
| Valid | Yes | **No**: a clock was 18 ms off | **No**: 21 ms | Yes | |
| Arrived, of 8,000 | All | All | **7,641** | All | 99.9% |
| Move, p50 and p99, s | 0.9, **6.7** | 0.9, **5.5** | 1.1, **never** | 0.8, 3.2 | p99 of 5 |
| Longest freeze, ms | **772** | **1,102** | **665** | 435 | 500 |
| Violations | **2,841** | **147** | **26,568** | **5** | None |
| Writes read back | All 554,282 | All 538,231 | **All but 2,689** | All 670,235 | All |
| Reboots that no fault explains | **179** | None | **1,890** | None | None |
| Violations of the cut-off site's 20 users, in the cut | None | None | None | None | None |
| After the dark site's start, all ran, s | **11.5** | **12.5** | **18.0** | 9.8 | 10 |
| All that were asked away had left, s | **16.7** | **17.9** | **22.8** | 12.4 | 15 |
| An operator acted | No | No | **Once, in the set-up** | No | No |

No run had two owners or a stale write, and every cutover's two hashes agreed. The p99 includes the moves out of the dark site while it was off.
score.py gives the two rows about the power cut as 0.6 or 0.7 s less, since my list of faults ended it that much after the last daemon's start.

| Seconds, least and most of four | First | Second | Fourth |
|---|---|---|---|
| `status` | 0.56, 0.91 | 0.66, 0.82 | 0.53, 0.73 |
| `desktop list` | **1.50, 1.72** | **1.66, 1.83** | **1.22, 1.77** |
| A search | 0.71, 0.96 | 0.64, **1.35** | 0.65, **1.30** |
| `rush report` | 0.63, 0.90 | 0.52, 0.97 | 0.69, 0.80 |
| The console's first page | 0.76, **1.27** | 0.77, **1.27** | 0.77, **1.28** |

In the third, all took **2.6 to 7.2 s**: a starved site answers its hails, and so gets its whole 4 s.
A list costs what `status` does, and then about 0.3 s of the node's CPU to decode, sort and encode 50,000 rows, and 0.45 s of the command's. These come in turn, so only streaming would bring it near a second. I did not trace the slow searches and pages. Nine searches of twelve met their second, and four of twelve pages.

## Whose each violation was

| | First | Second | Fourth | Whose |
|---|---|---|---|---|
| 84 tokens at once | 2,656 | 0 | 0 | The product's, and [fixed](bugs/tokens-swamp-a-large-cluster.md) |
| The failover of about 290 desktops, at office-1 | 51 | 32 | 2 | The product's, and [open](bugs/reboot-crowd-stalls.md) |
| The reboot of about 450, at the dark site | 21 | 77 | 0 | The same |
| Creating 50,000, on machines with at most a quarter of their time idle | 101 | 0 | 0 | Too few cores for the rate at which light boots are let in |
| The host took 41 to 72% of the machine's cores | 7 | 38 | 3 | The hosts'. The watcher's own syncs took up to 596 ms there |
| office-1/5, late in the rush, with a tenth of its cores taken and a quarter idle | 5 | 0 | 0 | Not explained further. They were 501 to 519 ms |

The second run's three freezes are in the hosts' row, since each went to such a machine. The first's went to office-1 as its dead node was given up.
At office-1 the waits come in two waves: as the node is declared gone and its desktops are reassigned, and two seconds later as they all boot within 0.3 s. The fourth run's two, of 506 and 539 ms, were in the first wave, with over half of the cores idle. The host of one of those two machines took 13%.

### Slow moves

Of the first run's 157 moves over 5 s, 122 went to one node, office-1/5, whose host took up to half of its cores. It rightly refused to pause, but it was never ailing, so it was given every fourth arrival for two minutes. [That is open.](bugs/arrivals-queue-at-a-starved-node.md)
In the second, 29 of 106 went to office-1 in the 20 s after its node died, and 36 to a site whose host took half of its cores. With eight cores a node, that death left three.

### The power cut

The dark site had its leader after a second. It then read every other site's roll, 128 names to a message and a ledger entry, for about 6.5 s on two cores. It waited 2 s more for the silent site, and then booted all 450 desktops in under a second.
The reading grows with the whole fleet. The 2 s are a rule's, which lets late answers bring revocations, so I changed neither.

### The third run

The burn at the start found no machine above 15%. Minutes later office-4's host took up to 85%, so that test is worth little.

1. On office-4, some stand-ins lost their streams to the lab. One ran, unheard, so the lab waited for it until I stopped and started it, six minutes late.
   The lab had not seen its first writes, which is that run's one history with no order. By reading, `probe.Dial` can return a connection that its timeout has just closed. I did not confirm or mend that.
2. The lab holds copying ahead off until the first phase. First off-site copies are spread over the ten minutes after a desktop's creation, so by then most were due together. The median machine went from 15% busy to 68%, where the first two runs had 33%.
3. Four sites of two cores, whose hosts took a tenth to a half, [fell into a circle of failovers](bugs/starved-site-keeps-failing-over.md), for minutes. They had 21,478 of the violations, and 311 of the 359 moves that did not arrive were out of them.
4. The hosts of office-1/4 and of inner-2 took 50 to 70% for minutes, the first during the failover. They had about 3,000 violations. Writes on office-1/4 waited up to 35 s, and 16 of its desktops rebooted on peers. The two that I read had each just waited longer than `failover_after` for a write.
   Most of the rest were on office-4, and on two more machines of two cores that were full.

The writes that were not read back are those of 304 desktops: 267 that were between two reboots at one of those sites as the run ended, and 37 on office-4 that the lab had stopped hearing. No other desktop read anything wrong. But those writes are unchecked, and not shown to be safe.
The fourth run also had a slow set-up, and a burst of copies of the same rate for 20 s. Its machines were under 30% busy in it.

## An idle node

These are medians over 80 ordinary sites, on machines of two cores, from the first three runs. A system call is dear on them.

| | CPU, ms a second | Anonymous MiB | The site's traffic, kB/s both ways |
|---|---|---|---|
| No desktops, over 81 s | 29 | 17 | 1.9 |
| About 160 desktops a node, and no moves | 56 to 64 | 108 to 131 | Not told apart from the lab's reports |
| In the rush, with first off-site copies | 120 to 140 | 160 to 230 | 550 to 710, with those reports |

A profile of the dead node's site on one machine has no single large cost. The loop is a third of the daemon's time. `followHoldups`, which visits every hosted desktop several times a second, is 7%, and the renewal of their leases and `PublicLayers` are 3% each. So an idle desktop does cost something, although it has no timer of its own.

## The simulation of 200 sites did not finish

`experiments/scale -sites 200 -seed 66001` had the third run's code, and a machine of its own. I ended it after 75 minutes and 25 GiB, when my time ran out, and it prints its figures only at the end.
Its stack showed that it had passed the rush, the searches with a site cut off, and the death of the busiest node, so its checker had found nothing in those. It was in the last stage, the bad day, waiting for the dark site's desktops to boot.
So **the goal of 200 sites with those faults is not shown.** I do not know for how long it had waited there. Allow two hours and 32 GiB, where it [once took](scale.md#cpu-that-is-not-flat) 41 minutes and 16 with no bad day.

## What went wrong in the lab

- **The false start.** The lab made 50,000 calls at once, and ran out of its 20,000 open files in 27 s. By reading, a call that finds its connection full dials another. It now has at most 4,096 under way to other machines, so the creates are no longer strictly all at once. The first run reused that cluster.
- **Clocks.** I guessed that the second run's clock was misread in the crowd of creates, and had the third boot one desktop a node first. It was 21 ms off all the same, so I took that out. An offset also creeps up by 0.1 ms a second while a starved machine's reports are late, which would fit the third.
- I first took the slow moves after the death for a cost of the dead node, since they began with it. Sorting them by host showed one machine.

The four runs and the simulation took about 410 core-hours.
