# A crowd of requests

In `stampede.toml`, 1,500 small desktops on 17 nodes all ask to move in one instant, and the whole cluster shares 8 cores. After 220 s none had arrived, and the cluster
did not recover by itself: nodes lost their leases, desktops were stopped and rebooted, and each of those made more work. A crowd should only make a queue.
[overload.md](../docs/overload.md) says what a node does now. [pacing.md](pacing.md) is about bulk work, and [screens-and-cores.md](screens-and-cores.md) about users' screens.

## Where the time went

I expected one hot spot, and there was none. No part of a daemon's profile passed a tenth:

| Work | Share | Why it grew |
|---|---|---|
| Renewing and lapsing leases | 9% | Each late renewal held every desktop, and proposed a stall for each. That made the next renewal later |
| Snapshots of the ledger | 7% | Those stalls, and each repeat of an unanswered message, were entries |
| Checking tokens | 9% | A node with no lease refused at once, and its clients were back at once |
| Sizing moves | 10% | A waiting move kept scanning its desktop |
| Demands for the link | 9% | It also kept repeating itself to two schedulers |

A dump of goroutines said more. The control plane's loop was one lock, and 125 goroutines waited for it. Among them was the reader of the node's UDP port, so renewals
were not even read until every client before them had been served.

## Getting the lease through

| Option | Verdict |
|---|---|
| A longer lease | It only moves the edge, and slows every failover |
| A loop of its own for consensus | The lease is good only once the log up to it has been applied, since an entry may take a desktop away. The two loops would have to meet at every renewal |
| **Three ranks on the one loop, and readers that post and never wait** | No handler had to learn about concurrency, and the simulation runs the same code |
| A higher OS priority for the daemon than for its desktops | Not tried. The daemon's bulk work would then outrank desktops too, and a daemon without privileges can only lower priorities |

Heartbeats were datagrams, and shared a socket's buffer with users' packets. They now use the control connection.
A node that had been starved also used to count that time as its leader's silence, and began an election as soon as it ran again.

## Each step

Unless it says otherwise, a row is one run on 8 cores, and includes those above. The violations are nearly all waits for a disk.

| Build | All arrived after | Violations |
|---|---|---|
| Before | Never | |
| Ranks, merged stalls, no repeated proposals, held refusals, cheap watches | 170 s | 9,853, and 25 reboots |
| At most four sessions a node, as an experiment | 109 s | 15, all at the instant of the requests |
| Calls start one at a time | 107 s | 0 |
| The sender that holds no session while it waits, with six sessions a node | 101 s | 7, and 16 on a slower machine |

So the control plane's fixes ended the collapse, but only a limit on sessions ended the waits. Six is right for a node that has cores, and too many for 17 nodes on 8:
with the morning's 1,500 first visits also let loose at once, six gave 622 violations. A number that follows [the node's share](pacing.md) gave 26.

Each limit then showed a way round it:

- A first visit goes ahead of the queue to ask what its receiver holds. With 1,500 first visits that was over 100 sessions a node. Such inquiries now have a rate.
- A move opens its session when it is near the head of the queue. Places change all the time, and a session is not closed when its move falls back, so a node that was granted one or two had 22 open.
- A scheduler that was slow to answer was asked again by every flow. In one run 1,476 transfers gave it up for dead, and began anew.
- Each arrival has its standby [copied to an heir](standbys.md), which was not paced.

## A signal comes too late for a burst

That left between 1 and 12 violations a run, nearly all at two instants. Pacing answers a wait that has ended, and by then a burst has already started all its work.

| Instant | Cause | Now |
|---|---|---|
| Copying ahead is turned on | Each node opened and scanned its 188 desktops in the same second | A node starts 100 looks a second, even when it is calm |
| The requests | Each makes work on every node of the site, after its call has ended | A node takes 50 a second |
| The same | The lab's connections had been idle and were closed. Go's HTTP/2 client then dials once for every call that is waiting, so 1,500 calls were up to 1,500 handshakes. A node that passes calls on would do the same | Calls wait for the first one's connection |
| The slow link's end | One session a node was still more than the machine could carry | Under pressure a node also spaces its moves |

I then kept Go's flight recorder running in each daemon, and saved it after any long wait. The four traces that I read all had a collection in the wait, of 250 to 440 ms. Its workers had been set aside by the kernel, and everything that allocates waited for them.
One had been forced by the daemon's own trimming of its heap. A daemon under pressure now does not trim, and gives its heap more room. It also runs on a quarter of its processors, at least two, since it would get no more time with more.
The evidence for that is thin: with two processors throughout, one run had 8 waits over 200 ms, where two on other machines had 26 and 83. It still had 4 violations.

## The lab was part of the load

A desktop's fine heartbeat costs a seventh of a core, and every request turned it on. Desktops of 2 MiB are also always "near their pause". Now one for every two cores may have it for those reasons, and any
whose attempt has opened. Pauses are measured as exactly as before, since a pause wakes the desktop. The set-up of a half-size rush hour fell from 75 s to 35 s with a limit of 16, so part of what had looked like
the product's slowness was the instrument's. A profiler disturbs these runs too: one that is being profiled is no evidence about violations.

## What is left

A snapshot still encodes the whole ledger on the loop. The stand-ins take about one core of the eight and the packet shaper 0.8, and on the slower machines two thirds of all cores are busy before the first request.
