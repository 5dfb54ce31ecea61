# The promises, checked again

After the day's changes to the sender, replication, orders and standbys, a model that wrote none of the product listed its promises and ran [the audit](../tools/audit/README.md) against them.

## The promises

These come from the brief, the README and `docs/`. The last column names the audit's rule, or says that this check does not reach the promise.

| Promise | Where | Checked by |
|---|---|---|
| At most one node runs a desktop | Brief, README, guarantees | `one-owner`. For a virtual machine only by its supervisor's control page, and not by QEMU's own work |
| Epochs rise | The same | `epochs` |
| A stale owner's writes are refused | The same | Only by its effect: a client on the isolated host must read back what that acknowledged |
| An acknowledged write survives moves, a node's loss and a site's power cut, and reads return it | The same | `disk` |
| Memory and disk match after a move, by checksum | The same | `checksums`, which believes the nodes; `memory` and `disk`, which do not |
| A freeze is at most 500 ms, or the desktop runs on | The same | `freeze`, `outcomes` |
| A wrong or rotten layer never reaches a disk | Brief, images | `disk`, with `rotten-layer`. Not images that differ between sites |
| A move that cannot converge is refused | Brief, moves | No. `scenarios/thirty.toml` and `freeze.toml` do |
| A connection loses and repeats no byte, gets none from a stale epoch, and ends only at a reboot, which is told | README, guarantees, connections | `stream`, `stale-output`, `connection` |
| A move adds at most 500 ms to a round trip; a client leaves a dead gateway, and resumes within a second | The same | `wait` |
| A dead host's desktop boots within 4 s of `failover_after`, and any other keeps its memory | Guarantees, node | `recovery`, `memory` |
| A daemon's restart, an upgrade, a drain and a pause of moves reboot nobody | Operations, upkeep | `memory`, `freeze` |
| Two releases work together, also with each other's commands | Guarantees, upkeep | Every rule, in the mixed stage |
| One slow disk stalls no write and closes no site | Guarantees, sick nodes | `freeze`, `wait` and `outcomes`, which it does not excuse. Writes through `disk serve` are held only to 4 s |
| A full disk stops neither the ledger nor a lease, and a refusal names the node | The same | `requests`, `outcomes` |
| A sick node is noticed, gets nothing new, and regains its standing | Sick nodes | `reports` and `recovery` for its alarm, and `placement` for moves. Not new desktops, standbys or replicas |
| Saved notes survive a reboot | Guarantees, stand-in | `notes`. Not the page's own script |
| A revoked token stops within a second, and `connect` exits with 3 | Guarantees, users | `tokens`. Not expiry, roles or expulsion |
| A late order undoes no later one, and spares a name's next desktop | Guarantees, desktops, upkeep | `orders`, also for pauses, nodes' drains, uplinks and images. Not for sites' drains, pushes, the roster or revocations |
| A deleted desktop is restored with every write; an erased one leaves no unlisted copy | The same | `orders`, `disk`, `erasure`. Not the clock that erases it |
| A request is durable, a repeat starts nothing, a later one supersedes, and a cancel is final | Architecture, command line | `requests`, `outcomes` |
| Long stops are listed, and a move reports its freeze | Guarantees, command line | `reports` |
| `disk serve` waits and does not fail | Command line | `disk`, `recovery` |
| A lost site's desktops are listed and boot in a higher epoch, from a disk of one moment no older than was said. The site's return runs nothing, and others go on | Guarantees, lost site | `lost-site`. Not that the old site's disks are left whole, and not with a second fault |
| A virtual machine keeps its memory, disk and console through moves and faults | QEMU | `memory`, `disk`, `stream` and the rules of timing |
| Its ports, its guards, its clock, its screen and its shutdown | Guest network, QEMU | No |
| `desktop ready` tells the truth | Desktops | `ready`, when it says yes |
| An export is exact | Desktops | `disk`, for a disk that is not being written |
| Forecasts, reports, metrics and events tell the truth | Upkeep, rush, monitoring | No |
| Imports are exact; sheets; following; users' allowances; keys and roles | Images, desktops, users, security | No |
| A crowd of requests stops nobody; shares of the link; on-time shares and other figures | Overload, moves, performance | No. The scenarios do |

## Can it see a breach?

| Build | Result |
|---|---|
| 5ede9da, 100 s | 21 delayed orders took effect, of which 10 erased a desktop. Nothing else |
| `resume-on-a-timeout` planted, 18 isolations of a site | `one-owner`, `epochs` and `disk`, 435 times in all |
| `acknowledge-before-replicating` planted, 17 isolations of a node | **Missed**, as the first audit had missed it. Each `disk serve` began on the host, but the desktop left within seconds, so hardly any client was on a host when that was cut off |
| The same, with most clients following the host, 23 isolations | `disk`, 1,438 times |

## Runs

Each ran on a virtual machine of eight cores, with the nodes' disks on a tmpfs. The cores were between half and nine tenths busy. Seeds 1 to 3 were chosen beforehand.
Every run ended with a lost site, whose three desktops were recovered each time.

| Product | Seed | Stages | Moves | Faults | Delayed orders | Reported freeze, p99 and longest | Violations |
|---|---|---|---|---|---|---|---|
| 74c919f | 1 | All | 2,235 | 128 | 232 | 209 and 290 ms | 2: findings 2 and 3 |
| 74c919f | 2 | All | 2,427 | 133 | 252 | 163 and 380 ms | 0 |
| 74c919f | 3 | Overlapping | 1,362 | 103 | 191 | 206 and 338 ms | 0 |
| 086f123 | 3 | Single, overlapping | 1,400 | 73 | 201 | 225 and 464 ms | 0 |
| 9f9a5d8 | 1 | All | 2,405 | 96 | 253 | 208 and 347 ms | 105: finding 1, and errors of the audit |
| 9f9a5d8 | 2 | All | 2,706 | 108 | 277 | 213 and 370 ms | 19: finding 1 on an old node, and errors of the audit |
| 09760d4 | 3 | Overlapping faults of disks and power | 1,301 | 94 | 183 | 198 and 267 ms | 0 |
| fb2d6f2 | 1 | All | 2,192 | 116 | 241 | 219 and 331 ms | 0 |
| fb2d6f2 | 2 | All | 2,107 | 103 | 220 | 220 and 296 ms | 2: finding 2, and an error of the audit |
| fb2d6f2 | 3 | All | 1,889 | 120 | 206 | 225 and 784 ms, which a fault explains | 3: finding 4 |

No acknowledged write was lost, no desktop ran twice, no byte of a connection was lost, and no delayed order undid another.

## Findings

| | Finding | State |
|---|---|---|
| 1 | A move that names a node with a slow disk pauses its desktop 20 times, for 250 ms each, and is then refused. The manual said that it is carried out | The manual is corrected, and the audit accepts the refusal. It should come after the first attempt |
| 2 | Twice a reply took 510 and 559 ms longer than usual, with no fault on its path. The second met no stop either, on a machine that was short of cores | See [leaving-a-gateway.md](leaving-a-gateway.md) |
| 3 | A starved destination of the last release reported 210 ms for a freeze of 359 ms | The audit now allows that of a starved daemon, as it did of a paused node. The limit of 500 ms is still judged from `/proc` |
| 4 | `desktop show` keeps eight stalls, so a few short ones push a reboot out of it within seconds | The last four reboots now stay, and the manual says so |
| 5 | On an overloaded machine, with a node cut off every few seconds, a client took 2.9 s to leave a dead gateway | Probably its longer wait at gateways that fall silent in a row, which [is gone now](leaving-a-gateway.md). Seen once, in a run with a planted bug |

## The audit's own errors

- It demanded checksums of every arrival, though only a desktop's latest move keeps them, and exactly twelve moves in a history that may now hold more.
- It repeated its twelfth-latest request after a drain's move had taken one of the twelve places. The cluster rightly made it again, and a hundred violations followed from that.
- It reported two owners of the virtual machine once, both on one node and from the instant of a resume, while the node's log had one arrival. QEMU shares its supervisor's name and control page until it has exec'd, and I take that to be what it saw.
- It took a fault that began within 60 ms of the last one's repair for an overlapping one, and so judged a few stops in the runs above too leniently.
- It took a move of a virtual machine that was still booting for a reboot, since most of its few filled pages had changed.

## After the last fixes

| Product | Seed | Moves | Faults | Violations |
|---|---|---|---|---|
| 156f566 | 1 | 1,670 | 72 | 24. Those that were read all follow from a pause that came back |
| 156f566 | 2 | 1,737 | 102 | 4 |
| e58fb9a | 1 | 2,559 | 104 | 1: a user waited 3.3 s as a node was wiped, where 1 s is allowed |
| e58fb9a | 2 | 2,368 | 113 | 1: a user waited 543 ms more than usual, with no fault on the path |
| 762307e | 1 | 2,309 | 114 | 0 |
| 762307e | 2 | 2,371 | 113 | 0 |
| 762307e | 3 | 2,278 | 115 | 1: a stopped desktop stayed stopped after a delayed start, but was then shown as moving. See below |

**A pause came back after its resume.** A node was cut off in the instant that `moves pause` was given. The order took effect through another node, and so did the resume. Once the first node was back, moves were paused again, and stayed so.
A slow call is repeated at a second node, and an order whose operator is waiting wins whatever the clocks say. So I take it that the first copy came late and won, although no log line shows it.
The ledger first ignored a copy of an order that it had obeyed (762307e). Now [every order carries a revision](late-orders.md), and [the same entry](late-orders.md#two-answers-that-the-audit-doubted) explains the wrong answers below.

Seed 2's four are not fixed. The virtual machine's move took 61 s, through a run of faults, and outlasted its watch. A move that had been shown as arrived was once shown in its cutover again. A user waited 566 ms.
And a desktop stopped moving across a delayed `desktop stop`, which may only be a move that ended meanwhile.

A second reader found that some of today's changes made the checks weaker. None can hide two owners, a lost write or a pause of over 500 ms. The first two have since been [restored](lab-cost.md).

- The lab does not compare the disk across a move inside a site if the desktop writes at once.
- On a small machine, fewer desktops get the fine heartbeat before their cutover. A stall can then read 200 ms short, and a user's wait 480 ms.
- [Since mended](stricter-audit.md): the audit saw a virtual machine's reboot only if over half of its filled pages are zeros, or by the guest's own check.
- Likewise: any drain, full disk or slow disk excused a missing checksum, and any refusal was accepted for a move that names a sick node.
