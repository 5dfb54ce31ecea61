# Where a long wait for a disk goes

## The problem

`stampede.toml` had 8 violations on its last run, and five of twelve day files had 1 to 12. All were desktops' waits for a disk of 0.5 to 0.7 s, on virtual machines of 8 slow cores.
[Pacing](pacing.md) had taken them from thousands to a few, and could take them no further.

## What the traces showed

A build for the purpose logged each slow request at the guest, at the daemon's socket and at the replica's writer, each slow callback of the loop, each slow system call, and each garbage collection. Some runs also kept Go's flight recorder.

| Suspect | Finding |
|---|---|
| A sync behind bulk writes | No. Syncs took 160 ms at worst, and a plain `pwrite` as long, so that was the wait for a core afterwards. Reads waited too |
| A lease, or a write that was held | No. Every write that was read had reached its writer at once |
| A slow callback | No. Callbacks of microseconds took up to 260 ms, since their thread was not running |
| Go's run queue | Yes: 60 to 160 goroutines, and 100 to 150 ms for each of a write's several steps |
| A collection | Nearly always. It needs about 0.1 s of CPU, and took 0.3 to 1 s |

The last two are one cause. The kernel shares busy cores evenly among sessions, or else among threads. A daemon that serves 188 desktops used a third of a core, and that was also all that it could get.
So any burst, of which a collection is the commonest, made a queue in front of everything that the daemon does. Pacing sees such a wait only once it has ended, and cannot take back work that has begun.

A day file's waits came from another burst. When copying ahead was turned on, every node began to scan all its desktops, since the gate spaced their starts by 10 ms and each took far longer. A node now scans two at a time.

## What was tried

The machines' speed changed by half within minutes, so variants took turns on each, and I took the length of the set-up as the measure of its speed. Later runs were held to four or five cores, to have waits to count.
Each run ended 40 s after the requests, since all the long waits came before that.

| Option | Waits over 500 ms, in each run | Verdict |
|---|---|---|
| Background goroutines pass a turnstile, so that few are in the run queue | 2 and 0, against 0 and 0 without | No gain. It orders the daemon's work, and gets it no more CPU |
| That, and no narrowing to two processors | 1, 23, 0 | Worse. Stopping eight starved threads took up to 40 ms, against 0.3 ms for two |
| Up to 1 GiB between collections | 27, 3, 0, 0, 0, against 5, 1, 0, 0 | Other bursts made the same waits. I suspect that fresh pages, which are costly in a virtual machine, added to them |
| That, and narrowing after a single wait | 2, 4, 18, 0, 0 | No gain |
| **A higher priority while the daemon is 40 ms late** | **0, 0, 0, 0, 0**, against 134, 28, 8, 0 | Chosen |

The commit "Put off garbage collections while a node is short of cores" has the third. Its first two runs looked like the answer, and I had written it out in full before the next five came in.

With the boost, the longest waits of those runs were 317 to 481 ms. Without it they were 432 to 1,622 ms, on the same three machines in turn. The 17 daemons were boosted for about 2% of their time.

A daemon that always had the higher priority would gain nothing in the lab, where its rivals are other daemons. On a real node it would put all its bulk work before the desktops.
A boost that ends with the lateness takes from others only what the burst needs. It sets each thread's nice value, and its session's too, because with autogroup the kernel looks at that first.
The lab now starts each daemon in a session of its own, as systemd does. These machines have autogroup, so only that half has been measured.

## A rush with a dead node

`rush-killed.toml` had 98.3%, 96.7% and 69.2% on time. The late moves were regulars' of a megabyte or two, and two things held them up.

**Loads.** Putting a standby into its process takes 0.12 s on an idle machine. On a starved one it took 2 to 13 s, and moves queued for up to 17 s to begin theirs. The dead node's standbys were spread evenly, at 12 loads for each of the five others, and not 10.
That fifth more, with the repair of its replicas, is enough to tip a slow machine into a queue.

**False alarms.** In the worst runs, whose loads did not rest, the five then took turns at being ailing: six times in 18 s, for 3 to 8 s each. Four of those were a "slow port", where the ping had in fact waited for the node's own cores.
Each alarm ended the node's sessions, 69 in all, and threw away their loads. The heir often had no second copy, for lack of disk, and would not fetch the memory from an ailing node, so it crossed the WAN again. The morning carried 375 MB and not 245.

A round trip now leaves out the node's own lateness, a starved node must be 100 ms late to stand out, and memory is still fetched from one. The next runs on the same five cores had no alarm, and carried 265 and 283 MB.

Shorter rests for those loads were the obvious remedy. These are the morning alone, with seed 3, on five cores. Each cell has one figure for each run.

| Loads | Median move, s | Pauses, for 60 moves | Violations |
|---|---|---|---|
| Rest no longer than they worked, with no boost | 19 | 67 | 0 |
| The same, with the boost at 40 ms | 19, 33, 27 | 68, 76, 78 | 2, 6, 8 |
| No rests | 6, 15 | 88, 89 | 4, 4 |
| One load at a time has no rests | 21, 19 | 81, 72 | 6, 3 |
| **Paced as before, with the boost at 80 ms and bulk work held meanwhile** | 25, 57 | 61, 60 | 1, 2 |

On six cores, before the boost, the first row's rule had a median of 11 s, against 9 and 7 s for the old pacing and 5 s for no rests. So only loads with no rests were quicker, and they cost attempts and freezes of over 500 ms.
Loads are paced as they were. `experiments/variants/shorter-rests.patch` has the variant, with a shorter rest for a move's batches too, which gave a stampede on five cores 5 violations where the next run, without it, had none.

## The boost has a price

The first two rows above were a surprise. I had judged the boost by stampedes alone. In a rush, a daemon is mostly late for its own loads. It was then boosted, loads and all, while another daemon on the same cores was in a freeze.
Most of those violations were users' waits of 500 to 680 ms around a pause.

A boost now begins at 80 ms, and bulk work stands still while it lasts. That took the rush's abandoned pauses away and most of its violations, and made its moves later. It also gave back some of the gain:
a whole stampede on five cores then had 5 violations, of 520 to 580 ms. So on five slow cores neither scenario is clean, and the threshold only chooses which is nearer.
The scenarios ask for eight, where [the figures](../docs/performance.md#faults-and-overload) were taken. On separate machines a boost takes from the node's own desktops, and not from another daemon. That has not been measured.
