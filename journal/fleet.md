# A hundred sites, with one always down

## The question for separate machines

One machine of 32 cores holds at most a third of the fleet's desktops. Twelve of its sites met the goals for a power cut there.
What is left: with all 50,000 desktops running, do 99.9% of 8,000 moves arrive with a p99 under 5 s, through a silent site, a power cut and a dead node? And do an operator's lists of that many answer within a second?

northlake.toml takes about 16 cores for a quarter of the desktops and 40% of the rate of moves. With the tunnels between machines, first copies to other sites and some slack, that makes 14 machines of 8 cores, two small ones for the sites that fail, and one for the lab.

## A crowd of creates was a crowd of connections

`experiments/fleet/ninety.toml` makes 15,000 desktops at once on 90 sites. northlake.toml's 12,000 had taken 54 s, so I expected it to be near. On an idle machine of 32 cores, 7bebcf16 had booted 4,959 when I ended it after 254 s, with every core busy and 17,653 violations.
A create on a calm cluster costs about 20 ms of CPU in all. Here it cost over 600.

The profile showed TLS handshakes, the making of API clients, and the page faults of both. Admission was in place, but two steps stood outside it:

- A client binds a create to its name's last epoch, which only the registrar knows. So 15,000 calls went between 278 nodes at once, nearly each on a new connection, and each was hedged to two more nodes when it was slow.
- A desktop's user may have tokens anywhere, so each create with a user called every site twice. The lab has only 64 users. A real sheet has one in every row.

Admission leaked too. A caller that hung up gave its turn away while its create went on, and a queue of callers with deadlines reaches its head just as they expire. And a turn lapsed after 5 s, which on a crowded disk is a rate again.

| 4,800 desktops on 28 sites and 6 cores, one run each | Booted in 48 s | Violations |
|---|---|---|
| Turns that last, and polls for users | 2,660 | 30 |
| That, and a poll of the registrar | All | 0 |
| That, with `GOMAXPROCS=4` in place of 32 | All | 0 |

A poll is one datagram each way, answered from a fresh ledger. My first version fell back to a call when a poll went unanswered for 2 s, which brings the storm back just when the cluster is busiest. It now does so only for a site that may run the older protocol.
An index of users at registrars would make the cost constant, and not merely small. It would also be a second record of who may get in, to be kept right through restores and lost sites, so I did not build it.
I did not measure the two changes to admission by themselves. With them and without the registrar's poll, the whole size still collapsed, on a host that also took 960 core-seconds from it.
With all of them, all 15,000 booted in 133 s, on 18 cores of another machine than the baseline's. My time limit ended that run as it cleaned up, so its violations are unknown.

One start of 90 empty sites never settled, with 69% of the cores in the kernel and 15,809 changes of way. I have no profile of it, and could not repeat it with 60 sites.
By count, a name sync asked every site ten times a second, and each datagram to a slow peer led to some fifty knocks. Both now have a bound for each node. That they were the cause is a guess.

## Telling that a site is down

A dial cannot tell a paused site from a live one, since the kernel answers it. A **hail** is the roster's empty digest, which any release answers off its loop. The first node to answer is also the one to call, so a dead node costs no hedge.
I first remembered that node across calls. But `status` shows some alarms only of the node that is asked, so it is now remembered for one call.

| Seconds at full size, in the rush, with a site cut off | First run | Second |
|---|---|---|
| `desktop list` | 2.4 to 3.7 | 1.1 to 1.4 |
| A search | 0.8 to 1.2 | 0.7 to 1.2 |

A list asks twice, to catch desktops that moved between two answers, and fetched everything again if one had. At 33 moves a second one nearly always has. The second round now carries the rows of those that have just arrived.
Rows also lost all but the table's columns, a map replaced three stable sorts, and a site that is still silent gets three hails. These were measured only together.
Both still miss their second. What is left is two or three rounds in turn, each as slow as the slowest of 99 sites, and for the list about 0.5 s of CPU in the command. Streaming the first round to the client during the second would hide that.

## The two runs

`experiments/fleet/layout` founds the cluster and deals whole sites to machines, `start.sh` starts a machine's nodes, and `operate.py` times the commands. The scenario's events were taken out, injected from outside at the same times, and listed for `--faults`.
The power cut dropped unsynced writes. The silent site was cut from all others, and not from the lab. The machines were held for 25 minutes.

The lab could not have held the fleet as it was. Each desktop had its own connection to it, and a process there may have 20,000 open files. Desktops in one process now share one. I found that only once the machines were up.

**The first run reported 43 desktops with two owners, one stale write, and eight histories with no order.** All were the lab's clocks, as far as I can show:

- A node's first report came up to a second late, in the crowd of creates, and its offset could fall by only 1%. The log has a stop that is dated 227 ms after it arrived. All 43 came in the rush's first 30 s, and shrank by 10 ms a second.
- An event got the offset of the moment at which it was handled. While that fell, an answer that had waited in a queue was dated before its request, which no order explains. A unit test shows that. I did not keep those eight histories.

Each instant now has one offset, and a high one falls ten times as fast. The second run had none of the three, in 8,000 cutovers and 635,952 writes.
The first also lacked its list of faults, which I wrote 20 ms too late. Its p99 was 5.6 s, mostly from moves to the dead node's site 20 to 60 s after the death. Nothing that I changed should have affected that, so take 2.9 and 5.6 s as the spread.

| The second run's waits for a disk | Count | Longest, s |
|---|---|---|
| The lab's reading back, 640 desktops at a time, at three sites | 932 | 1.6 |
| The two seconds in which 455 desktops rebooted, on 3 cores and one disk | 170 | 1.0 |
| The failover of 284 desktops | 25 | 0.8 |
| The set-up, on one machine and at all its eight sites | 48 | 0.9 |
| Others, nearly all at the busiest site | 101 | 0.7 |

The freeze of 900 ms was a cutover into the dead node's site that began 35 ms before its failover did. I suspect that its syncs waited behind those of 284 reboots. Reboots start eight at a time on each node, and nothing puts a cutover's sync ahead of theirs.

Erasing all through one node, 640 at a time, took 214 s. All at once, each at its own site, took 54 s, so erasures got no admission of their own.

## What a reviewer found

Somebody who wrote none of this read the changes, and ran nothing. The next section has what became of each.

- The old clocks could give all three kinds of false report. The new ones are looser: while an offset falls, intervals shrink by 10%, so a freeze of 555 ms would pass. The lab should report a doubt until offsets have settled.
- In driven runs, the slower heartbeats can hide some seconds of an unexplained death or a hang just before a fault or the end.
- A live site is called down after 700 ms of silence, 350 once eight others have answered, or 150 if it was silent before. That risks no ownership and no erasure.
  But a revocation may then answer that the user has no token although it is recorded, or leave out the ID of a token whose desktop is moving. With clocks that differ, a late one could spare a token.

## What involves every site, and what grows with desktops

Few things involve every site. They are a search that neither registrar has answered for 900 ms, a name sync, the [check of a ledger](../docs/data-folders.md#after-a-whole-site-has-restarted) that was restored, the revocation of tokens, the deletion of a layer's last copy, and operators' commands about the whole cluster.
Those name a site as unreachable once none of its daemons has given a sign of life for 0.7 s while another site's have, and otherwise after 4 s. With eight others alive it is 0.35 s, or 0.15 s if the site was silent the last time too.
Signing in, and giving a desktop to a user, ask every site too. With over eight sites that is a datagram to each, and a call only to those that have something of that user's.

| Item | Cost |
|---|---|
| An idle desktop | It needs no message, timer or wake-up. Each renewal of the node's lease is one write to the memory of each desktop that the node hosts. Replicas and standbys need nothing, and a dead node is not probed once for each of them. A node checks the files of 16 replicas a second, however many it has. |
| A ledger's records | There is one for each desktop that is or has ever been at the site, and one for each name of which the site is a registrar, which comes to twice the average site's desktops. They are never removed, because they hold each name's highest epoch. One that only points to another site takes about 800 bytes. |
| A snapshot of the ledger | One is taken every 2,048 entries or 2 MiB, and when its members or its version change. With 4,200 desktops that have full histories it stops the control plane for 0.5 ms, and takes 3.8 MB (`go test ./internal/control/ledger -bench Snapshot`). A node that rejoins is sent all of it, and refuses one that unpacks to over 1 GiB. |
| A node's death or return | This is one ledger entry, which updates the records of all that the node held. Replacement processes are prepared while its lease runs out. |
| The standby quota, preloading, copying ahead and keeping layers | These read the ledger's records every 1 to 10 s, and [scan](../docs/moves.md#what-goes-first) each desktop that has a standby. |

## Mending those

[The clocks and the heartbeats](bugs/lab-clock-shortens-freezes.md), [the slow site](bugs/slow-site-taken-for-empty.md) and [a change of witnesses](bugs/witnesses-change-while-off.md) each have an entry.
A desktop that hangs, and whose node is then killed before its next heartbeat is due, still goes unseen.

Ten sites were upgraded from bd0bd81 in four stages, on loopback. After each, users' desktops were made, moved, listed, connected to, revoked and erased, through two nodes, of which one was old until the last stage.
Every answer was right. Two creates took 4.3 s, [because of a poll](bugs/poll-waits-for-old-release.md). With that mended, the slowest of 72 commands took 1.2 s.

## The 1,278 violations, traced

Only the report and the daemons' warnings were kept. I sorted the waits by the instant at which they ended, and by machine.

| Violations | What they share | Whose |
|---|---|---|
| 932 waits | The read-back's limit was two desktops for each node of the cluster, but it took them in the scenario's order, so all 640 were at one site. One daemon there got no core for 614 ms | The lab's load. It now mixes the order |
| 56 waits, and the freeze of 609 ms | They ended together at several sites of one machine: eight sites at 19:46:11, three at 19:48:45, and three at 19:49:50. The freeze was into a fourth site of that last machine, in that second. One of the 56 is a lone wait on the first machine | The machines': such sites share nothing but cores and a disk |
| 195 waits, and the freeze of 900 ms | 455 and 284 reboots, on one disk each. The destination logged that its ledger had to settle the cutover | The product's on a shared disk, and not fixed |
| 93 waits | All but one at the busiest site, 77 of them on one node, in the minute after the rush. The operator's lists went through that site then, and first off-site copies were being made | Unknown |

`experiments/fleet/failover.toml` is the dead node's site by itself. On eight cores and a tmpfs, at a load of 50 to 70, 285 desktops rebooted while 150 arrived, with no violation. The longest freeze was 253 ms, and the longest wait 232.
On an idle machine of 32 cores with one real disk they were 200 and 131. So the crowd alone uses half the limit, and I could not reproduce the rest. Putting a cutover's syncs ahead of reboots' was not tried.

## Lists, again

`BenchmarkListOfAHundredSites` in `api` and `BenchmarkListOf50000Desktops` in `cli` have a list's work without its round trips. Old and new took turns, on a machine at a load of 75 to 130.

| Change | Before | After |
|---|---|---|
| A site repeats its names only if their digest has changed: ms, with no site changed | 825, 643, 667 | 692, 583, 639 |
| MB allocated, at all ends | 251 | 200 |
| Tables without text/tabwriter: ms in the command | 335, 404, 323, 277 | 260, 248, 258, 243 |
| A search asks at once for hearsay of a site that was silent last time: rounds | 2 or 3 | 1 or 2 |

I expected the command's output to be unbuffered, and it was not. A lazier collector in the command gained 4%, within the noise, and was left out.
What remains is four round trips to the farthest site for the first round (a hail, TCP, TLS and the call), one for the second, and 50,000 rows that are decoded, encoded and decoded again in turn.
These changes save perhaps 0.2 s of the list's 1.1 to 2.2, so it probably still misses its second. It was not run again at full size. Only streaming rows through the node would overlap that work, and that needs a new call.

## The two goals for one machine

1d4718e7 played each once, with seed 1, on an idle machine of 32 cores with one ext4 disk.

| | northlake.toml | ninety.toml |
|---|---|---|
| Creating all at once | 41 s | 62 s |
| Violations | 0 | 0 |
| Longest wait for a disk | 103 ms | 271 ms |
| Moves | All 3,000, with a p99 of 1.2 s and a longest freeze of 252 ms | |

northlake.toml met all its goals. With one of the 90 sites cut off, `operate.py` ran each command four times, half a second apart, so some connections between nodes were used again.
`status` took 0.3 to 0.6 s, `desktop list` 0.6 to 0.9, a search 0.2 to 0.3, `rush report` 0.3 to 0.6, and the console's first page 0.5.

## How commands choose a node, and what listings cover

These passages were taken from the manual for release 6.

A call goes to the first address that accepts a connection, and to the others too if that node has not answered within five seconds. A node that has no quorum, or cannot reach the site that a call is for, is asked last from then on.

`status`, `events`, `move list`, `rush report` and `image skew` go on from a node that has no quorum to one that is ready.

`desktop list` follows desktops that change site meanwhile. If it cannot catch up with one, it names that site as not answering.
`desktop show` has eight recent stalls, which include the desktop's last four reboots. `events` has the others.
