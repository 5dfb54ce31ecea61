# An independent check of the promises

The lab believes the stand-in's reports and one checker. A mistake in either would hide a broken promise,
so `internal/e2e/audit` uses neither. It shares the testbed, the API client and the NBD client with the lab.

## The first round: promises and method

Three sites of three nodes, each on its own loop device, with round trips of 30 to 50 ms and 0.1% loss. Six desktops of 8 MiB:
three run their own disk workload, and the audit uses the disks of the others. All 13 kinds of fault strike one at a time
for up to 6 s, aimed at a pause if one comes, and each waits for the last one's repair.

| Promise | Evidence |
|---|---|
| One runner | Every stand-in's control page, mapped through `/proc` and sampled every 2 ms |
| Epochs rise | The same pages, and successive answers of `GetDesktop` |
| Writes survive, reads are linearizable | 320 cells a disk, each with one writer and numbered versions, read concurrently and before each overwrite. At the end, the whole disk |
| Same state | The API's two checksums. The old and new processes' memory may differ only in as many pages as the hot set has |
| Freeze within 500 ms, and as reported | Lower and upper bounds on each stop, from the samples. A long stop needs a fault that explains it |
| Long stops are recorded, and a reboot comes within 4 s of `failover_after` | Those stops against the API's stalls |
| Requests are durable and idempotent | Repeats, and reuses for another site, through random nodes. The history must list the latest 12 in order |
| Outcomes and cancels are true | An outcome never changes, and the arrivals are the changes of site that were seen |

Not covered: a stale owner's write (the API cannot send one), a lost update to a hot page, a guest's own disk writes other than its notes, two faults at once,
a whole site's power, image skew, rotten blocks and the operator's commands. A control page shows that a process may run, not that it does.

## Counts

Seven runs, 16 minutes in all, on six cores of a 32-core machine whose load average was 40 to 60: 156 faults, 57,962 acknowledged writes,
145,034 reads, 1,097 arrivals, 176 cancelled and 82 superseded moves, 975 pairs of checksums and 1,162 comparisons of memory.
No write was lost, no read was stale, no two processes could run at once, no epoch fell and no memory differed.
Three runs passed. The other four failed for the reasons below, or through the audit's own errors.

Of two planted bugs, resuming on a timeout was caught 30 s into its run. Acknowledging before replicating was **not** caught by eight isolations of a node:
probably because the client mostly reaches the host through another node, so an isolated host's false acknowledgements rarely reach it.

## Findings

| | Finding | Cause | State |
|---|---|---|---|
| 1 | `WatchMove` said NOT_FOUND for a request acknowledged 12 ms before | The new host had taken it, and the old one answered before it had the verdict | Fixed: it waits for the attempt to close. Seen once, and no test forces the race |
| 2 | A move that waits 5 s in doubt reports a freeze of 7.5 s | Half the wait was added as RELEASE's travel. Found by reading, and shown by a unit test | Fixed |
| 3 | `GetDesktop` showed CUTOVER after a cancel had returned ARRIVED | The old host had just been isolated, and answers from a ledger that may be a lease old | Fixed: under an open attempt it first catches up with the ledger |
| 4 | A node was killed and its desktop booted 3.6 s later. The stall says 2.16 s | "Its node restarted" counts from the node's return, and leaves out the time that it was down | Fixed: it counts from when the leader last heard the node. A node that is back before it is marked down, 1.2 s after that or after an election, still counts from its return |
| 5 | With a peer just dead, a move inside a site paused for 250 ms three times within a second, the first two about 50 ms apart | The first retry waits 30 ms, and the dead peer is still listed | Fixed: the desktop runs for 500 ms between pauses |
| 6 | A host that is paused in a cutover records a stall "in doubt until the two sites could reach each other" | That cause is given to every long pause | Fixed: the cause now says only that the ledgers had to settle it |
| 7 | A repeated ID is recognised only among the 12 latest requests | The history is bounded. Found by reading | Documented |

## The audit's own errors

- It first timed a stop until it *found* the new process, which is the likely cause of 14 freezes, of up to 912 ms, that the nodes' own figures contradict. A stop now ends when that process was last known not to run.
  Such stops count as "not timed": a quarter of them while two clusters shared the cores, and 4 to 7% in the last two runs.
- Starved by other tests on its cores, it missed a run of 600 ms, dated two moves late and cut a reboot's stop short. It now matches moves from the last sighting, and still fails if it misses a run.
- It took the first two pauses of finding 5 for one of 555 ms, twice. The nodes' logs have two attempts. It now reads the count of resumes.
- It joined a freeze to a pause of the new host that began 27 ms after the arrival. That stop is now held against the stalls.

## After the fixes

At 864f333, seeds 4 to 12 ran on idle 8-core machines, and all nine passed: 195 faults, 119,783 acknowledged writes and 267,289 reads. Seed 4 is the one that had met finding 3.
Findings 1, 3, 5 and 6 have no test that forces them.

## The second round: users

Since then the cutover, the codec, the store, the disk's writes, placement and failover had changed, and users were new. Each desktop now has a user with a token,
on a roaming laptop, who goes through `follow.Open`. Faults last 150 s, and a run under three minutes.

| Promise | Evidence |
|---|---|
| Each request counts once, and bytes keep their order | Every reply of `kv` is known to the byte: a counter, and a ring of 200 keys. Also an echo of up to 16 KiB at a time |
| A connection ends only at a reboot, which is told | Each error and each event, against the reboots that the sampler saw |
| Nothing from a stale owner | No request is answered inside a stop, or by a boot that has ended |
| Saved notes survive | The revision decides the text. It is checked after each reboot, and after one more at the end |
| A revoked token is cut off | Second tokens are issued, used and revoked. None may work a second after every site has heard, or open a new session |
| No wait over 500 ms | A fault excuses only the time for which it was on the path, and one at the gateway's site 1 s |

A seventh desktop has 512 MiB, and a run fails unless one of its moves ends in a process that was loaded ahead. Writes of up to 2.5 MiB go in parts.
In one run I listed the stores' files: each replica that the audit writes had merged segments, so compaction is reached. Nothing asserts that, or that a splice is sent.
Also not covered: moves that a client asks for itself, `connect`'s local socket, a change of address, expiry, and a site that is short of memory.

Three bugs were planted in one run, and each was caught: notes shown as saved at once, tokens checked every 3 s, and a client that stays 4 s with a silent gateway.

| | Finding | Cause | State |
|---|---|---|---|
| 8 | A user was told of a reboot 10 s after it, though the desktop ran meanwhile on their own gateway | By the logs, a stopped daemon woke and passed on an answer that was 4.6 s old. Taken as a round trip, that spaces probes by 5 s, and a gateway searches only after three | Fixed: such a sample is dropped, probes are at most 1 s apart, and the packet that starts a search is sent on. Two tests force it |
| 9 | `token issue` said eight times that a user had no desktop, and `token revoke` three times that none listed the token | The destination answered before a move, and the source after it | Fixed for one move: sites are asked twice. Two moves within one call can still hide it, and one can from a list of all desktops. The test forces it on the merge alone |
| 10 | With no fault at either end, a move was shown as ARRIVED and then as in CUTOVER, three times | The source answered in the half round trip before the verdict. Finding 3's fix covered only its own ledger | Fixed: a paused source waits up to 1 s for the verdict. A test forces it |
| 11 | A source that was cut off just after RELEASE showed the desktop as held, in an older epoch than another site had shown | It cannot know | Documented. The audit allows it only from an isolated site that says "held" |
| 12 | Moves were refused for one node's full disk | Placement does so by design, and the audit predated it | The audit allows it only if the reason names the node that it has filled |

Seeds 21 to 28 were chosen beforehand. Their first pass failed on three, for findings 8, 11 and 12. The second failed on one and the third on two, all for finding 10.
The fourth failed on a wait of 3.9 s in the documented case of doubt: the destination's site was isolated 48 ms into a pause. The audit knew that case for stops, and now does for waits.

At 517e6cc all eight passed, on idle 8-core machines: 260 faults, 2,579 arrivals (140 loaded ahead), 146,370 writes and 1,803 large ones, 326,151 reads,
224,036 increments, 301 connections ended by reboots, 92 readings of notes after a reboot, and 762 revoked tokens.

My own errors: any fault at a host excused all of a wait, which nearly hid finding 8, and any fault at all excused a refused token, which hid finding 9 until I read the records.
On a busy machine the sampler missed two processes. The likely cause is that it never forgot a process ID, and those come round within minutes there. It now does.

## Tests that had been loosened

| Change | Verdict |
|---|---|
| End-to-end data on a tmpfs, with syncs of a set length | No limit changed, and 50 ms, 300 ms and failing syncs are new. But the faults at each step now meet syncs of 1 ms, and no test has both a fault and the slowest promised sync |
| No disk in the stand-in's hashes of a move inside a site | Sound, since both processes share that disk. The nodes' hashes and the read-back remain, and moves between sites keep it |
| Two desktops fill a site, not three | As strict. Placement now keeps a node's worth free, and the same refusal is asserted |
| Twenty moves, with no checker and then no median | Weaker. The checker is restored. The median is a speed goal, so it is only logged |
| The Redis test, with no checker, a lighter desktop, and only a median on under four cores | Weaker. Restored. Its run from a third site is still gone, and only the echo client covers that |
| The page's freeze could be in seconds | Weaker. Restored |

Both restored tests of twenty moves then passed 8 runs of 8 on two idle cores, where the most that a move added was 267 ms.

## A check of the audit's own changes

A third model, which had written none of it, read the three cases that the audit had come to accept. Two were sound. The excuse for a cutover in doubt was too loose: the isolation of any site explained a long stop,
and explained the user's wait until the repair. It now needs an end of the move, isolated within the pause's first 500 ms, and ends with the stop.

The same eight seeds were then run again, and four failed, though the nodes' code had not changed. A seed fixes the draws and not the timing, so one clean pass had meant less than it seemed. Neither cause had to do with the tighter excuse.

| Seeds | Finding | Cause, from reading the code | Fix |
|---|---|---|---|
| 22, 27 | A user was not told of a reboot that came 1.8 s after another | The client counted reboots against its open session, and had yet to open one on the boot between | It remembers the latest boot across sessions. A test forces it |
| 23, 26 | Three users waited 2.7 to 3 s when a node of their gateway's site failed | Probably a gateway that answered the handshake and could not check a token, which held the next one back for 2 s | The next is tried 150 ms later in any case. No test forces it |

After those fixes, 19 runs of 19 passed on real disks: seeds 21 to 28, 1 to 4, and seven new ones.

## Tests that were changed between 245c431 and 8580f9e

Someone who wrote none of the changes read each one.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A whole upload is reset only once the router has accepted it | Yes. TCP may drop a connection that is reset before then, and the server gets a reset | As strict |
| A guest's share of the uplink leaves out spells in which the test had no core | Yes. It judged the machine's load | The bounds are the same, and both rates must now be inside them in one spell. The move's rate may take as many spells as the guest's |
| A crowd's dials count only in the first 500 ms | Yes. A call rightly dials for itself after that | Weaker, since any later dial passed. One dial is required again whenever the first call is answered in time |
| A tenant has run before it is paused | Yes. It could be paused before it began | As strict |
| The lanes' tests open a lane first | Yes. A dial of over 1 s rightly drops what waits | Weaker, since a lane could drop its first message, and the removal's test no longer dialled afterwards. Both are restored |
| The lanes' tests replace no stalled connection | Yes. A starved reader looks like an outage | Weaker, since no test used the real limit. `TestStalledConnectionIsReplaced` does again |
| The simulation is not at rest on files that were put back | Yes | As strict. A new test bounds the time to notice |
| The simulation restarts a daemon that is ahead of its voters | The case is new | Too wide, since one spoiled disk excused it in any world. Only the script that restores all voters does now |
| No copy is expected aside on a node that its site's recovery dropped | Yes | Weaker, since several tries could excuse all three nodes. Two must have a copy |
| The end of a test ignores the exit of a node that was declared lost | Yes. That end starts the node | Too wide. It now holds only for a node that the test had left down |
| A sweep's test shares its beginning with new ones | No change was meant | Weaker, since ages now also travel ahead, and it passed without [its fix](bugs/sweep-ends-replacement-token.md). Those are now lost in it |
| A review's tests give an erasure `Sole`, and a twin its exit | They required rules that [stopped real desktops](bugs/twin-outlives-upgrade.md) | As strict under N6. The two expected failures now pass as plain tests |
| Ended sessions share a place | It required [dropping input](bugs/newcomer-drops-left-input.md) | Stricter |
| The gateway's and the session's rigs pass over labels, and the screen's rig closes unread sockets | These are new | As strict. Each has a test of its own |
| CI's run on a real disk no longer names `FailedSync` | That test needs a build tag, so the name matched nothing | It still runs with the tagged tests |

The changes up to 799a5ab were read too, and all are as strict. `roster expel` and `operator revoke` are now required to exit with 4 while a site is away, where they were required to say that all was done.
The tests of a token's end and of a viewer's last key wait for a step that they had raced, and an unknown credential has an error of its own.

## The last changes

Another checker read these, and did not run them.

| Change | Verdict |
|---|---|
| The test of a failed save uses a passed descriptor | As strict, and it also requires that descriptor |
| The restored first site's open bug is now a test on real nodes | Stricter. No test has all the other nodes replaced |
| The open bug of a node put back with its memory shares its set-up | As strict |
| The ledger's tests of setbacks share a function | As strict |
| The [outside checker's adaptations](promise-check.md#what-they-do-not-show) | Five of eight are looser than the promises, and were left so. Any two reboots excuse a site's alarm about lost writes from then on. An emptied `run_dir` excuses a reboot however late, in two ways, and its node's leaks. A restored site's stale copies get a flat 20 s. Reads are judged as before outside those 20 s |
