# What the lab itself costs

## The problem

The scored days must fit on eight cores, together with the lab. In a rush the stand-ins, the shaper and the lab's own process took about 2.3 of them.
Their work is fixed by the scenario, so the only thing to cut was the cost of doing it.

## What the profiles showed

I expected content generation and hashing. At night a stand-in spent a fifth of its time in its turn, and 57% in the Go scheduler and the runtime's monitor thread.
One turn woke about four threads:

- A Go timer wakes the monitor as well as the thread that runs it.
- The timer's channel readies a goroutine, which wakes a second thread to look for more work.
- Any ordinary system call wakes a sleeping monitor, which then polls until the process is idle. `clock.Now` was such a call, in every process.

The shaper had the same trouble in another form. The monitor took the processor of each port that slept, and after each time it polled every 20 µs, at real-time priority. That was 30% of the shaper.

## What changed

| Change | Why |
|---|---|
| A stand-in's loop waits on a timerfd in Go's poller, and other goroutines wake it by setting that timer | The poller runs the goroutine on the thread that woke, and tells no other |
| Its sockets, the clock and the shaper make raw system calls (`base/nonblock`) | They never block, so the runtime need not hear of them |
| The fine heartbeat is 1.75 ms | The format asks for 2 ms. It had been 1 ms because Go's timers fire up to 1 ms late, and a timerfd does not |
| The lab's bridges do not call netfilter | It routed every bridged packet once more |
| NBD reads send zeros as holes | Both ends of a move hash the whole overlay, and the days' overlays are mostly zeros. This halved the cost of a stand-in's reads, which is 5% of its time. I had hoped for more: the zeros are still written into a buffer and hashed |
| `/proc/loadavg` stays open | Hashing asks after each MiB whether the machine is busy, and opening the file was 5% |

The price is that a sleeping monitor preempts nothing. A busy loop therefore yields every millisecond.

## The result

These are cores in use through `day-crowded.toml` with seed 1, in one run of each build on one virtual machine of eight cores. Each cell gives 8a966ab, and then a build from a few commits before 742103d,
which lacked only the last change above. It already had the stricter heartbeat that is described below.

| | Night | Morning | Workday | Evening |
|---|---|---|---|---|
| Stand-ins | 0.99, 0.48 | 1.21, 0.66 | 0.90, 0.40 | 1.21, 0.73 |
| Shaper | 0.68, 0.31 | 0.76, 0.37 | 0.77, 0.37 | 0.76, 0.38 |
| The lab's process | 0.18, 0.16 | 0.19, 0.20 | 0.18, 0.15 | 0.19, 0.21 |
| All three | 1.85, 0.95 | 2.16, 1.23 | 1.85, 0.92 | 2.16, 1.32 |

The aim was half, and the rushes miss it. Those columns also include a rush's quiet end: in a morning that was cut shorter, two machines went from 2.2 and 2.3 cores to 1.6.
The lab's own process gained nothing. It is mostly users' clients, which now type fast before more pauses.
The share on time rose from 84.5% to 93.0%, but the daemons and the policy also changed between the two builds.

## What I did not do

These were reasoned from the profiles, and not built.

| Option | Why not |
|---|---|
| Fewer, longer turns | It changes the timing of the workload |
| One processor for each stand-in | Hashing would then hold up the heartbeat and the user's keys |
| One shaper thread for several sites | It would save about 0.06 cores. An idle link's packets would wait for a busy one's tick, and one slow core could void a run |
| Skipping holes when hashing memory | After a night's scattered touches, finding the holes costs about as much as reading them |
| A smaller program for stand-ins | Starting one is a tenth of their time in a rush, spread over many packages, and Driftdesk is one file |

What remains is mostly the work itself: page faults from touches, the two full hashes of each move, and the kernel's network stack, which runs inside the shaper's writes.

## The fine heartbeat is back on every machine

It cost a seventh of a core, so [only one desktop for every two cores had it](crowd.md#the-lab-was-part-of-the-load) before its attempt opened. A stall or a user's wait that began earlier then read short.
I logged every state of a crowded morning's 156 moves that paused, and tried rules on that log. A rule should start half a second before the pause, or at the request.

| Rule, besides the request's first second and the cutover | Seconds of fine heartbeat for each move | Moves that got it too late |
|---|---|---|
| Copying, with little left: the old rule with no limit | 1.61 | 18 |
| The same, with nobody ahead in the queue | 1.04 | 84 |
| From when the destination's process starts | 2.50 | 0 |
| **The old rule, or a forecast of at most a second with at most eight ahead** | 1.79 | 0 |

So even the rule with no limit had missed small moves, which go from waiting to their pause in a few hundred milliseconds.
One limit remains, and it does not depend on the machine: of a crowd, only 200 requests a second get the heartbeat for their first second. Only `stampede.toml` asks for more.

## The disk across a move inside a site

Both sides share one disk, so the old process may hash what the new one has written, and the check then skipped the disk. Holding the new process's writes back would have changed the workload.
But the lab already has the fingerprint of every write. The new process now also sums the fingerprints of its blocks at the pause point, and the lab compares that with the sum that the acknowledged writes give.
That reads nothing more, since a page's 64-bit XXH3 is half of the 128-bit one that was already computed.
With the comparison forced on at every cutover of some end-to-end tests, all 24 agreed. In three of them the two hashes had differed, so the old check would have skipped the disk.

## Set-up was paced

[It no longer is.](bugs/boot-crowd-stalls-disks.md)

I removed the lab's limit on set-up's moves, since nodes now queue a crowd themselves. On eight cores that broke no promise in `stampede.toml`, day-crowded, or the set-ups of `freeze.toml` and a smaller `rush-hour.toml`.
But some eight-core machines are half as fast as those were, so I tried day-crowded's set-up, 156 moves at once and back, on fewer cores.

| Cores | Violations, unpaced | Violations, paced | Seconds, unpaced | Seconds, paced |
|---|---|---|---|---|
| 5 | 0 and 2 | 0 and 0 | 26 and 26 | 31 and 33 |
| 4 | 2 and 3 | 0 and 0 | 43 and 44 | 40 and 33 |

They were waits of 0.5 to 1.3 s, for a disk or by a user. So the limit went back in. It hides a real weakness: a machine that small does not keep its promises through such a crowd.

## An overloaded run still has a report

On three cores, a short day-crowded with no pacing had 17% on time and 724 violations, and its report was valid and complete.
On a share of one core no move ended in minutes. A run that is stopped then, or whose cluster never starts, used to leave an empty file. It now writes a report that is marked as not valid.
