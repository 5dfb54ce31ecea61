# What Driftdesk promises in protocol version 6

A model that wrote none of the product took these from the customer's brief, the README, the changelog and docs/. P177 to P219 are new in this version, P220 to P249 came with the core that had been set aside, and P250 to P266 after it. Older rows were brought up to date from the changelog and guarantees.md, and not every page was read again.
Rows marked **brief** give the brief's own version of a promise that the documents weaken. "The assumptions" are those of [guarantees.md](../docs/guarantees.md#assumptions). Labels such as D1 are rules of [ownership.md](../docs/dev/ownership.md).

The results are model-labelled. Those from P250 on are of [the last check](promise-check-of-release-6.md), whose table also overrides the older results. P220 to P249 are of [the check of the core](promise-check-of-the-core.md), which also says what it found of the older rows. The others are of [an earlier check](promise-check-in-version-6.md). Both had crowded cores. "Held" means that a rule covers at least part of the row and no case failed, and many such rows rest on one case. "Failed" means that the cause may be the crowding.

## Last: sleep, reloads and the browser

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P250 | A sleeper wakes with its memory, also after moves, the loss of a node or a power cut. | P8 holds, and the site is not lost or restored. | guarantees, sleep | Held |
| P251 | Saved memory is used once, and only on its own disk. After a forced stop, a rollback, a deletion or a site's loss, it never runs again. |  | sleep | Held |
| P252 | Two nodes have a sleeper's memory, it has no process, and an erasure leaves no save. | A cancelled move leaves two more: a known issue. | sleep | Held |
| P253 | Any connection wakes a sleeper, and one that is open outlasts a sleep. A move, a snapshot or an export does not wake it. |  | sleep | Held |
| P254 | An idle desktop sleeps after `sleep_after`. | Every node of its site is upgraded. | sleep | Held |
| P255 | It stays awake while it has an outward connection, uses over 20% of a core, is in its patch window or was told to. |  | sleep | Not reached |
| P256 | A snapshot or an off-site copy of a sleeper is its disk, as a power cut would have left it. |  | sleep | Held |
| P257 | `node reload` replaces a daemon, also one of 7abad894, and reboots no desktop. |  | upkeep, README | Held |
| P258 | Desktops wait about 100 ms for a reload. If the new daemon cannot start, the old one goes on. |  | upkeep, install | Not reached |
| P259 | `--not-lost` is refused unless every other site has promised to wait a waiver out. | Not with `--others-wait`. | lost-site | Not reached |
| P260 | A user needs only a link and a browser, and no UDP. | The nodes have `[page]`. | browser, page | Not reached |
| P261 | What is typed in the page during an outage of under five minutes arrives once. |  | browser | Not reached |
| P262 | The page shows when an operator is connected, and who. |  | browser | Not reached |
| P263 | The user's key stays in the browser, and no other origin may open a WebSocket. |  | page | Not reached |
| P264 | Text of up to 96 KB crosses the clipboard both ways. | The guest has the agent. | browser | Not reached |
| P265 | A certificate for the page that is bad or half written never replaces a good one. |  | page | Not reached |
| P266 | A desktop that has gone ahead on a wrong guess comes back in seconds, to the standby that it left. | The link is up. | ahead | Not reached |

## With the core: snapshots

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P220 | A snapshot is the disk at one moment of the call, or at its date, and always reads the same. Taking one pauses nothing, and needs no other site. | The desktop's site is upgraded. | snapshots, guarantees | Held |
| P221 | A named snapshot or an undo stays until it is deleted, through moves, faults, full disks and an upgrade. One that is deleted does not come back. | A node that has a sound copy is left. It cannot be listed or read while its desktop is at a site of 7abad894. | snapshots, guarantees | Held |
| P222 | No user lists, deletes or rolls back to another person's snapshot, even under the same name. Only an admin reads one, and a rollback to another's time needs `--other-user`. |  | snapshots | Held |
| P223 | The schedule keeps 24 hourly, 7 daily and 4 weekly ones, and drops one only for later ones that the same site has, or two. | The nodes have room. | snapshots | Not reached |
| P224 | A rollback is whole or not at all, though its host or site fails, and one that is refused changes nothing. |  | guarantees, snapshots | Held |
| P225 | A rollback keeps the disk that it replaces as an undo. With 32 of those, it is refused. |  | guarantees, snapshots | Held |
| P226 | A clone has its snapshot's disk, and either can be erased without the other. A silent or lost site's snapshots can be read and cloned. | They had reached their second site. | snapshots | Held |
| P231 | When disk runs short, scheduled snapshots are thinned under an alarm before a write waits. Rotten copies are fetched again. | Another node has them. | snapshots | Held, for the alarm only |
| P232 | A chain of exports with `--since` reads as its last snapshot. `node backup` and `node export` have snapshots. |  | snapshots | Not reached |

## With the core: off-site copies

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P227 | Every disk gets a copy at another site within the goal, whether it runs, is stopped or is deleted, and a new one after that site's loss. | Two upgraded sites, a `site_lease` of a day, and time on the link. | lost-site | Failed on starved daemons |
| P228 | A desktop that is recovered from it has the disk of one moment, with every write from before the time that its site or the plan showed. | As P78. | lost-site, guarantees | Held |
| P229 | An off-site copy pauses nothing in a cut. | For `site_lease`. | lost-site | Held |
| P230 | `status` names a desktop whose copy is older than the goal, or that has had none for an eighth of it. |  | lost-site | Held |
| P233 | P56 holds for snapshots and off-site copies. A deleted desktop keeps its off-site disk until it is erased. | As P56. | snapshots, desktops | Held |

## With the core: moves

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P234 | An idle desktop moves ahead to where its user is expected, and P1, P8 and P19 hold for that move. Any requested move replaces it. | Both sites are upgraded, and allow it. | ahead | Held |
| P235 | Nothing goes ahead while somebody is connected, while it is pinned, or to a site that is paused, drained or nearly full. A user books only their own desktop, and a new user inherits no booking. |  | ahead | Not reached |
| P236 | A block that is sent as a reference to a published image arrives right, at any offset, though the layer rots. | Both nodes are upgraded. | patch-day | Held |
| P237 | A lopsided site evens itself out, by itself or by `site rebalance`, and reboots nobody. | Not pinned desktops, nor with `no_rebalance`. | upkeep | Held |
| P238 | Two sites that are cut from each other go through a third within about 4 s, and P1, P8, P19 and P30 hold. | A third reaches both. | sick-nodes, guarantees | Held |
| P246 | P19 holds for a return to memory that was left behind, and for a link of over 400 Mbit/s, also between two releases. |  | moves | Held |

## With the core: the site lease, settings and guests

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P239 | A site with no lease goes on after `site recover --not-lost`, for as long as its shortest lease lasted, through restarts of its daemons. | The word is true. See P259. | lost-site | Held |
| P240 | Nothing else waives the lease, and a power cut ends a waiver. |  | lost-site, CHANGELOG | Held |
| P241 | A site that is cut off keeps its lease when all its daemons restart. | Its machines stay up. | lost-site | Held |
| P242 | A recovery waits for the longest lease that a site may hold, counted from the declaration, also after `site_lease` was shortened. | Not with `--switched-off`. | lost-site, settings | Not reached |
| P243 | A setting that is ordered reaches every site, also one that was cut off, restored or not yet upgraded, and no earlier order undoes it. | Of two that cross, the later by the nodes' clocks wins. | settings | Held |
| P244 | A site carries over what most of its nodes' files set, and names a node that differs. New nodes and sites get the cluster's values. |  | settings | Not reached |
| P245 | UEFI variables and the TPM's state go with the disk through moves, failovers, snapshots and exports. An image or a clone has a fresh TPM. | KVM is untested. | qemu | Not reached |
| P247 | A guest that starts no operating system is `held`, with an alarm. A new one has AVX2. | After 30 s. Every node is upgraded. | qemu | Not reached |
| P248 | Each alarm has a code, subjects and advice, in `status`, the console and the metrics. |  | alarms | Not reached |
| P249 | A running copy of a node, a dead clock or one hung disk stops no other node's work. |  | CHANGELOG, sick-nodes | Not reached |

## New: a site that is cut off

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P177 | A site works on for seven days with no WAN, and so does one whose only neighbour is off. Its users stay connected, and nobody stops for over 500 ms but the users of a node that fails. | Most sites are upgraded, and the site does not lose all its power. The 500 ms need cores to spare. | lost-site, README, CHANGELOG | Failed in 643 of 60,738 |
| P178 | Behind the cut, users sign in, desktops restart and nodes fail over. | As P177. The client's file or its memory has a node of the site. | lost-site, users | Failed in 2 of 16 |
| P179 | A move across the cut waits for as long as it lasts, and goes on by itself. |  | lost-site, CHANGELOG | Held |
| P180 | `status` says for how long a cut-off site works on, and how long a recovery has yet to wait. | After 30 s of silence. | lost-site | Held |
| P181 | When its lease ends, a site keeps its users out, tells them why, and pauses the desktops that have standbys or off-site copies elsewhere. Both end at the first contact, with no reboot. |  | lost-site, guarantees | Held |
| P188 | A revocation names the sites that have not heard it. Given on such a site's own network, it holds there at once, for a token or with `operator revoke --site`. | The latter needs protocol version 6. | users, security | Held |

## New: three ways to recover

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P182 | `desktop recover --yes` that has none of the three ways is refused at once, names them, and records nothing. | The lease has over 70 s left. | lost-site, CHANGELOG | Held |
| P183 | After `site declare-lost --switched-off`, the desktops are recovered at once. | As P78. While some sites run 7abad894, it may wait a minute. | lost-site | Held |
| P184 | If that word was false, the old copy stops at its site's first contact, and all its writes are kept there for `node export`. |  | lost-site | Held |
| P185 | With no such word, a recovery waits for the lease, and the desktop never runs twice. | The assumptions. Nobody falsely says `--not-lost` at the lost site. See P242. | lost-site, guarantees | Held |
| P186 | `desktop recover NAME --as NEW` boots a copy of a checkpoint at once, on nobody's word. The original stays whole, no token opens the copy, and it has no outward network until `desktop set --outward`. | A site that answers grants the new name. | lost-site | Held |
| P187 | Half of the sites or more are declared lost only with `--switched-off`. |  | lost-site | Held |

## New: twins and restores

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P189 | If restores leave a desktop at two sites, both copies are kept, at most one runs, and `status` says which. No site chooses by dates or epochs. | The two sites are in touch. | data-folders, CHANGELOG | Held |
| P190 | After `desktop choose`, the named copy goes on, and the other is set aside whole for `node export`. |  | data-folders | Held |
| P191 | A restored copy of a desktop that had left for a lost site is held until an operator chooses. |  | data-folders | Held |
| P197 | `node restore` puts a file of `node backup` into an empty folder, and marks it. It refuses another node's file, one that is cut short, and a folder in use. `--in-place` marks a snapshot. | The daemon is stopped. | data-folders, help | Held |
| P198 | After an announced restore, no desktop boots unasked from two old disks, no stale copy runs, and `--not-restored` is refused. |  | guarantees, data-folders | Held |
| P199 | `site recover --not-restored --not-lost` ends every wait that follows a power cut, in one step that a helpdesk may take on the site's LAN, and loses nothing. | Both words are true. Moves and names still wait for silent sites. | data-folders, CHANGELOG | Held |
| P200 | After a power cut, one of three sites does not wait for another that was silent before, nor a desktop for a site that it had only asked to move to. | That site had been silent for 8 s. | data-folders, CHANGELOG | Held |
| P209 | An only site whose files are copies, or each site if all were restored, suspends its tokens until `site confirm`, which ends or restores them. |  | data-folders | Not reached |
| P215 | An old backup that is copied over a replica, or another cluster's ledger, counts as damage, and is copied again from the other nodes. |  | data-folders, CHANGELOG | Not reached |

## New: the check of the memory

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P192 | The source releases a desktop only after it has read all of the paused memory and found what it sent. | Not in a rescue from a failing host, nor from a node with `move_unverified` or on 7abad894. | guarantees, moves, README | Held |
| P193 | If the tracker has missed a write, the desktop resumes at the source, and the next attempt carries the page. | As P192. | moves | Held |
| P194 | A desktop's memory is sealed before it runs, so that only its own process can write it. | From its first move or boot after its site's upgrade. | moves | Held |
| P195 | A move whose check does not fit the pause waits for cores, says so, and is refused after a minute. `doctor`, `desktop create` and a dry run say so beforehand. |  | moves | Held |
| P196 | No core dump holds a user's memory. | Not for a desktop that 7abad894 started, until it moves or boots. | security, CHANGELOG | Not reached |

## New: refusals and records

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P201 | A bare `--yes` accepts only a plan that was read on that machine, or what the command names. `--plan ID` accepts exactly that plan. | Not with `--any-plan`. | cli "Plans" | Held |
| P202 | `delete` and `erase` of a desktop that has a standby or an off-site copy are refused while no other site can record them, and only then. | Not with `--here-only`. | desktops | Held |
| P203 | `create`, `import`, `bulk-create` and `assign` refuse a user whose only desktop is at a silent or lost site. After `--new-user`, no earlier token opens the desktop. | Not with `--same-user`. | users | Held |
| P204 | An order that names no site, token or desktop is refused unless it sets `all` or `nobody`. | In the binary form, once the site is upgraded. | cli | Held |
| P205 | Every way in which an operator can read or use a desktop leaves an event, and a user's own connection leaves none. | Not reading a node's files as root. | security | Held |
| P206 | With an operator's file, `connect` leaves the desktop where it is. | Not with `--follow`. | users | Not reached |
| P207 | A ledger below version 5 only replays and upgrades, runs no desktop, and says so. |  | upkeep | Not reached |
| P208 | An import with `--sha256` is refused unless the file has that hash, and then changes nothing. |  | images | Held |
| P213 | A desktop is given no token that an admin has not signed, so a stolen node cannot invent one for another site. |  | security, users | Not reached |
| P214 | A user's imported disk cannot be pushed or stacked as an image. |  | images, CHANGELOG | Not reached |
| P216 | `init` and `join` refuse to put keys inside the data folder. |  | CHANGELOG | Not reached |
| P217 | A node that is expelled or lost keeps no desktop's process. |  | CHANGELOG | Held |

## New: guests and answers

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P210 | An emulated guest's clock and timers are right after a pause of any length. | Not if its node was frozen for over 21 s: a known issue. | qemu, CHANGELOG | Held |
| P211 | A guest that keeps restarting itself is `held`, with an alarm and an event. |  | CHANGELOG | Not reached |
| P212 | A broken pipe on their output does not end `node`, `connect`, `console`, `disk serve` or `demo`. |  | CHANGELOG | Not reached |
| P218 | The notes page saves a long edit whole or not at all, and shows every text of which a tab may have the last copy. |  | stand-in, CHANGELOG | Not reached |
| P219 | A figure that nobody gave is shown as unknown, and `desktop deleted` lists the copies that are set aside. |  | desktops, CHANGELOG | Not reached |

## Ownership

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P1 | **brief** At most one node runs a desktop at any moment, while nodes crash, pause or are partitioned. | None. The documents weaken it: see P2. | brief | Held |
| P2 | At most one node runs a desktop, and a stale copy can neither write, answer a user nor send a packet. | The assumptions. A stale QEMU may compute briefly when its node wakes. | README, guarantees, qemu "One owner", guest-network | Held |
| P3 | Each new process of a desktop runs in a strictly higher epoch than any before it. | The assumptions. | brief, guarantees, C2 | Held |
| P4 | A stale owner's disk writes are refused. | The assumptions. | brief, README, D1 | Held |
| P5 | A desktop's process stops within 2 s of its node's last lease, and a standby never runs by itself. |  | L1, node, moves | Held |
| P6 | Of several creations of one name, at any sites, at most one succeeds. | A name that differs only in case is refused only among sites that answer within a second. | N1, cli "Names", scale | Held |
| P98 | A node that is put back to a history which a restore has undone follows its site. | Not if the whole site restarts then, and that history has ten starts and a clock that was ahead. | data-folders, guarantees, L5, N6 | Not reached |
| P109 | A name outside the rules is refused, and one in the wrong case is an error that gives the right spelling. | Sheets and the filters of `events` and `move list` take any case. | cli "Names" | Held |

## Disk

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P7 | **brief** Every acknowledged disk write survives a move and the crash of any single node. | None. The documents add conditions: see P8. | brief | Held |
| P8 | An acknowledged write is synced on two nodes, and survives moves, crashes, a power cut of the whole site, and the loss or rollback of one disk. | At most one of a site's disks at a time is lost or old. The assumptions. | README, guarantees, D1, C3 | Held |
| P9 | A read, also after a cutover or failover, returns the latest acknowledged write, or a later one that was never acknowledged. | As P8. | brief, guarantees | Held |
| P10 | A write that was acknowledged while the host's disk was late is still there after the host's daemon is killed or its machine loses power. | As P8. The spill is at most 32 MiB a desktop and 256 MiB in all. Desktops paused for a move may add 32 MiB each, 128 MiB in all. | D1, sick-nodes, node | Not reached |
| P11 | One slow disk, even the host's, stalls no write and keeps no move out of a site. | The other two replicas are up to date, the host is under 32 MiB behind. A read that misses the page cache needs the host's disk. | guarantees, X7, CHANGELOG | Not reached |
| P12 | A rotten block or damaged replica is never returned as data: it is fetched from another replica, or the read is an I/O error after 5 s with an alarm. | Some node that answers has the acknowledged version. | D5, guarantees | Held |
| P13 | `disk serve` takes read, write, flush, FUA, trim and write zeroes at any alignment up to 32 MiB; every write is durable when answered, a trimmed range reads as zeros, and requests wait through moves and faults. | The desktop is stopped or never uses its disk. One `disk serve` a desktop. | cli, help | Held |
| P14 | An export is the disk at one moment of the call, with every write acknowledged before then, also if the desktop is written, moves, starts or stops meanwhile. | Refused if the desktop writes faster than the export is received. | desktops | Held |
| P15 | An exported file has mode 0600, appears only when whole, and never replaces a file. |  | desktops | Held |
| P16 | An imported disk reads back as the file, and survives the loss of one node from when the command returns. | As P8. | desktops, guarantees | Held |
| P17 | `desktop set` keeps data, identity, user, tokens and commute; a disk only grows, and new space reads as zeros. | The desktop is stopped. | qemu, help | Not reached |
| P18 | What the stand-in's page shows as saved survives a reboot, and two texts are never merged. | P8 holds. Not with `disk_off`. | guarantees, stand-in | Held |
| P110 | `disk serve` listens only on loopback or a socket of mode 0600, and ends after a deletion, a recovery that may have undone writes, or the start of a guest that uses the disk. |  | cli | Held |
| P111 | A boot after two replicas were lost, restored or restarted at once raises "may lack acknowledged writes" for a day. | Not after a clean power cut of all three, nor for snapshots from the moment at which the third stopped. | data-folders, guarantees | Held |

## State

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P19 | **brief** After a cutover, memory and disk match the source's at the pause exactly, verified by checksum. | None. The documents weaken it: see P20. | brief, README | Held |
| P20 | Ownership passes only if both sides' hashes of memory and disk match, and an arrived move shows both. | See P192. After the source restarts, the match may be "unconfirmed". | guarantees, M4, cli "Moves" | Held |
| P21 | A desktop keeps its memory unless its host's machine or its process crashes, its host's copy is damaged or put back, or its host is silent or cannot write for `failover_after`. | Also lost by P91, or if a node with `/dev/vmclock0` is saved and resumed. | guarantees, X3, C5, sick-nodes, data-folders | Held |
| P22 | A daemon's restart or upgrade reboots no desktop, and moves resume by themselves. | It returns within `failover_after`. | X2, upkeep, install | Held |
| P23 | A move that is abandoned, refused or cancelled leaves the desktop running at the source, unchanged. |  | brief, README, moves | Held |
| P91 | A desktop whose unverified move brought wrong memory is rebooted within seconds, with `DIFFER`, a `move.mismatch` event and a day's alarm. | The source's machine outlives its full hash, and reaches the desktop's site. | guarantees, cli "Moves" | Not reached |

## Freeze

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P24 | **brief** The freeze is at most 500 ms, while nodes crash, pause or are partitioned; a move that cannot meet that is aborted or refused. | None. The documents weaken it: see P25. | brief | Broken in 23 of 894 |
| P25 | A pause lasts at most 500 ms. | Round trip at most 80 ms, cores to spare, at most one fault, which is a slow disk or spares the host. An ailing replica is a fault. Not if two sites lose all contact as ownership passes, nor if a new QEMU's cores become crowded just then. | README, guarantees, C4, help | Failed in 126 of 1,091 |
| P26 | A site with one node down still takes moves from other sites, onto two replicas, and adds the third when it can. | A running desktop's move inside it waits, unless it is off a drained or ailing node. That move is refused after 10 minutes, or a user's after one. | guarantees, X4, moves | Held |
| P27 | A move that cannot converge is refused with figures (4 s faster than the link, 20 s without a tenth's progress, or 20 abandoned pauses), never loops for ever, and the desktop is never slowed. |  | brief, moves "Refusals" | Not reached |
| P28 | Moves that share a link take turns so that each converges, and every move ends: one that can send nothing fails after 10 minutes, and a late one waits at most two hours and gets a quarter of the link after four. | Paused time, waits for a turn and time with no WAN do not count towards the 10 minutes. | brief, moves | Not reached |
| P29 | A desktop in doubt stays paused and intact, and goes on when any path heals. | Or an operator declares the site lost. | guarantees, M8 | Held |
| P99 | A site takes moves and lets desktops leave, with no reboot, while one node has no path to the WAN or to a neighbour, in one direction or both. | The nodes are upgraded. The detour takes 1 s inside a site and 2 s between sites; if only TCP is dropped, 2 s more or up to 8 s a pair. None if only large packets are dropped. | guarantees, sick-nodes | Held |
| P100 | Such a cut raises an alarm after 3 s, or about 10 s on an idle node, which ends with it, and the events `node.detoured` and `node.direct`. | As P99. | sick-nodes, monitoring | Held |
| P101 | A site takes moves while it repairs a node, and the dry run names any copy that a move would wait for. | Only one node is down, being repaired or cut. | guarantees, moves | Held |
| P112 | **brief** Thirty moves on one 100 Mbit/s link, of desktops that dirty 5 MB/s, all end. | None. See P27 and P28. | brief | Not reached |
| P113 | **brief** A move succeeds only if its user notices under half a second of freeze and loses nothing. | None. The documents weaken it: see P25, P32, P35 and P91. | brief | Not reached |
| P114 | If the destination is not ready, or the memory not checked, 250 ms into the pause, the desktop resumes at the source and another attempt follows. |  | moves, M5 | Held |
| P115 | If a host fails in the freeze, the desktop stays paused until it is back, or boots from its disk after its crash or `failover_after`. | As P37. | guarantees "Limits" | Held |

## Connections

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P30 | A user's bytes arrive once and in order, both ways, and none from a stale epoch. | The token is live. A console's buffers do not overflow. | README, guarantees, connections | Held |
| P31 | A connection outlives moves, its gateway's crash or hang, the host daemon's restart and a change of site or address; only a reboot breaks it, with a reset, and the client is told. | The token is live; the ends are out of touch for under 5 minutes. Also reset when a desktop in doubt resumes after `declare-lost`. | guarantees, connections, users | Held |
| P32 | A move adds at most 500 ms to a user's round trip. | P25, and no fault on the user's path. | guarantees | Failed in 71 of 681 |
| P33 | `connect` leaves a dead gateway after 400 ms and two round trips, leaves a dead site for the desktop's own, and goes on within a second of its path healing. | For a path through a third site, see P238. | connections, guarantees | Held |
| P34 | `connect` asks for a move to a site that has been clearly nearer for 10 s; a pin refuses the user's moves and hints, cancels theirs, and travels with the desktop. | Not with `--follow=false`, nor by P206. It first waits 90 s if its site only became slower, and 20 to 320 s to return to a site left in the last 15 minutes. | users | Held |
| P35 | A TCP connection to a virtual machine's port, console or screen survives moves; moves do not set its clock back. |  | guest-network, qemu | Not reached |
| P116 | A failed connection is reset and not closed, even if `connect` is killed. | Not on a unix socket whose client has sent nothing, or whose last write filled a quarter of its buffer. | users, guarantees | Held |
| P117 | `connect` says why a desktop is silent for 3 s, and serves new connections after a reboot. It exits with 3 when its token ends or its desktop is deleted or reassigned, and with 4 if no gateway answers. |  | users, CHANGELOG | Held |
| P118 | When a token ends, its input that still waits in the desktop is dropped. | Up to 512 bytes or a few dozen keys that QEMU has still arrive. | connections | Not reached |
| P119 | A desktop with all the clients that it can take refuses a newcomer. A crashed client's place is free after five minutes, or once `connect` runs there again. | A client with no connection gives way after 5 s of silence. | connections | Held |
| P120 | What a client sent before it closed is delivered. | It waits five minutes at most. | connections | Held |

## Recovery

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P36 | **brief** When a source or destination dies in a cutover, exactly one copy goes on running. | None. The documents weaken it: see P29, P37 and P115. | brief | Broken in 2 of 2 |
| P37 | Once faults end the desktop runs, with no operator, and its replicas are repaired. | A majority of voters, all but one replica, two nodes to write to, a good copy of each block. It waits if a voter crashes while another is down, if a node stays off after a power cut, or if its host and a peer were down and only one returns, rebooted. See P199. | guarantees, C5 | Failed in 37 of 107 |
| P38 | A dead host's desktop boots within 4 s of `failover_after`, also if the ledger's leader changes. | As P37. | guarantees, X3 | Failed in 2 of 9 |
| P39 | A site keeps the memory to fail any one node over, and refuses with a reason what would break that. | Not while fewer than three nodes are up, or one is drained. | scale "Placement" | Not reached |
| P40 | A site that is cut off from the others keeps running its desktops, and catches up when its link is back. | For `site_lease`. See P177. | operations, architecture | Held |
| P41 | A daemon neither crashes nor hangs under faults, crowds of requests or bad input, and a crowd stops or reboots no desktop. | Implied. No page says the first half in these words. | overload, security, scenarios | Held |
| P42 | A full disk stops neither the ledger nor a lease: delete, erase, drain and revoke work, reads and trims go on, and waiting writes continue once there is room. |  | sick-nodes | Not reached |
| P43 | A node with a slow or full disk, a bad port or too little CPU is named in `status` and `events` and given nothing new; one whose disk or port stays slow for 30 s, or whose disk fills, is drained with no reboot, and that drain ends when it recovers. | No other node is ailing or drained, three are up, and others have room. | sick-nodes | Not reached |
| P44 | A standby survives the loss or drain of any one node, and one that is lost is sent again unasked. |  | moves | Held |
| P102 | A desktop whose process hangs is `held` after about 7 s, with its reason in `show`, `list`, `status`, the console and `connect`, and keeps its memory. |  | sick-nodes, qemu | Held |
| P106 | A crowd of creates, boots or erasures waits its turn: each is done or refused as its exit code says, no other desktop stops, and `status` does not wait. | Ten creates a second at one node. On a shared disk that turns slow, a write can wait over 500 ms. | overload, README | Not reached |
| P107 | A site goes on after a voter's planned reboot while another is down, and loses no write if that node's disk is an old one. | The daemon was stopped cleanly. Drain the node first: see P37. | guarantees, L6, upkeep | Held |
| P121 | A desktop is `held`, and says why, once its disk requests have waited about 3 s or while its host is down. In the second case it says when it will boot elsewhere. |  | sick-nodes | Held |
| P122 | A busy node slows background work, and never leases, last rounds, the freeze or typing. | The daemon may raise its priority, as the package allows. | overload | Not reached |

## Orders

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P45 | A delayed command never undoes a later one. | API programs fill in `seen`. `roster expel` acts whenever it arrives. | guarantees, cli | Held |
| P46 | A delayed command never acts on a new desktop of the same name, and never brings back an erased name. | As P45. | guarantees, cli | Held |
| P47 | A late `delete`, `restore`, `erase`, `stop`, `start` or `set` is refused after the orders that the table lists. | As P45. | cli "Orders that arrive late" | Held |
| P48 | A late `assign`, `prepare`, `token issue` or `move` is refused after `delete`, `restore` or `assign`, and a late `token issue` or `operator issue` after a revocation of that person; a late `move` ends as superseded after a later one. | As P45. Of two moves that cross, the second to arrive is superseded. | cli | Held |
| P49 | A late `pin`, `unpin`, commute or `move cancel` is refused after `delete`, `restore`, `assign` or another of its kind; a late cancel does not end a later move. | As P45. | cli, guarantees | Held |
| P50 | A late `moves pause`, `moves resume`, `drain`, `undrain`, `node remove`, `site uplink`, `roster readdress` or image order is refused after another for the same thing. | As P45. Where nothing shows which was later, a pause beats a resume. | cli | Held |
| P51 | A late `token revoke` or `operator revoke` spares the tokens issued after it was given. | For `token revoke`, late by over three seconds. | cli | Held |
| P52 | An order that was carried out succeeds again and changes nothing; a move repeated with its `--id` starts nothing new. | Among the 12 latest moves, or ended in the last minute. | cli | Held |
| P53 | An accepted move request survives the loss of any node, and ends in exactly one way. |  | architecture, cli | Held |
| P54 | A stopped desktop runs nowhere until it is started; one whose guest powered off stays off through failovers and moves; only an operator starts what an operator stopped. |  | qemu, cli | Held |
| P123 | An order counts even if it finds nothing to do: `start` calls off a delayed `stop` or `delete`, and `undrain` a delayed drain. | As P45. | cli | Not reached |
| P124 | A late `declare-lost` is refused if its node has been up or its site answers. A late `site recover` is refused after a minute. |  | cli | Held |
| P125 | `site recover`, `declare-lost` and `desktop recover` refuse, with code 3, a `--yes` that would give up more than the plan last read. | See P201. | cli "Plans" | Held |

## Deletion

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P55 | A deleted desktop runs nowhere, keeps its name, opens to no token, and can be restored with every acknowledged write, its user, pin and commute, until its time is up or it is erased. | P8. | guarantees, desktops | Held |
| P56 | Every copy of an erased desktop is removed, its private layer too, and `desktop deleted` lists each place until its copy is gone. | Each node comes back; no `site recover` or `declare-lost`; no site is restored in protocol version 2. A set-aside copy may stay if its name has a new desktop, and is listed. | guarantees, desktops, data-folders | Held |
| P57 | An erased desktop does not come back, its name is free, and a new desktop of that name is left alone. | As P56. | guarantees | Held |
| P58 | A deleted desktop expires when its time is up, and no setting of the date erases it early; `erase` refuses one that is in use. | Time in which its site is down does not count. A clock that was ahead keeps it longer. | desktops, guarantees | Held |
| P94 | A `delete` or `erase` that ends with 0 holds though its site is lost at once. One with `--here-only` that no other site confirms in 3 s stands, ends with 4 and raises an alarm. | The desktop has a standby or an off-site copy. | desktops, guarantees | Held |
| P126 | A deletion removes the desktop's standbys, even at a site that was cut off. A restored node erases the desktops that were erased since. | Not all that were erased before version 3. | moves, desktops | Held |

## Access

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P59 | A revoked token stops working within a second, on open connections too, and never works again. | The desktop's site has heard, which a cut can delay for `site_lease`: see P188. With a node cut off, the command waits about 2 s. | guarantees, users | Held |
| P60 | A revocation reaches sites that did not answer without being repeated, and travels with the desktop. |  | users | Held |
| P61 | A live token opens its user's desktops and no other, and allows only connect, show, move, watch, prepare and starting a guest that powered off; it stops at expiry, and for one desktop at `assign` or `delete`. | It misses a desktop whose site was silent at issue. See P95. | users | Held |
| P62 | A user gets 12 moves in quick succession and then one every 2 minutes, as many hints, and cannot replace an operator's move; a desktop takes at most 256 requests a minute. |  | users, cli | Not reached |
| P63 | A viewer only reads, a helpdesk also starts, stops, pins, moves and revokes, and all else needs an admin; a revoked credential is refused and its streams cut in about a second. | The node has heard. | security | Held |
| P64 | An expelled node is cut off within a second, ends its desktops and exits; they boot elsewhere. Nodes talk only to their own roster, a join token works once, and all traffic between machines is encrypted. | Most voters remain. | security, install | Not reached |
| P65 | A guest reaches only what `guest_allow` opens, and never the cluster's ports, loopback or other guests. |  | guest-network | Held |
| P66 | The console's session never has the token and cannot issue, delete or read a disk; other web pages can use neither it nor the notes. |  | console, stand-in | Not reached |
| P92 | No restore of a site brings back a revoked token or a former user. Its users wait until other sites have answered. | The witnesses and registrars had heard, and are not restored too. Not after a false `--not-restored`. For an only site, see P209. | guarantees, data-folders, N7 | Held |
| P93 | At a site that may have been restored, no operator opens a desktop or lets anyone in until another site's roster has been compared. | Not after `site recover` or `declare-lost`, which a revoked admin can run there. | data-folders, guarantees | Not reached |
| P95 | A token opens any desktop that is later created for its user or given to them. | An admin signed it. If the user had no desktop in between, only with `--same-user`. At most 8 live tokens a desktop. | users | Held |
| P96 | After `user remove` or `token revoke`, the user's tokens open no desktop, also none that is made later. `user remove` gives their desktops to nobody, and they run on. | For a silent site's desktops, repeat `user remove`. | users, help | Held |
| P127 | A token that is issued after `token revoke` is spared. | Not at a site that had not heard, if all its machines reboot or it came in the first tenth of the wait. | users, guarantees | Held |
| P128 | Another user's desktop gets the same refusal and delay as one that does not exist. | No site is cut off. | users | Held |
| P129 | `operator revoke` and `roster expel` exit with 0 only once most nodes of every site have heard. Otherwise they exit with 4 after 4 s, and the change spreads by itself. |  | security | Held |
| P130 | A user's token gets 64 connections and 512 calls at a node, and others still get in during a flood. |  | security | Not reached |
| P131 | A client shows no token to a removed node. | It has heard of the removal, or reaches another node in its file. | security, README | Not reached |
| P132 | With no signer, desktops, moves, failovers and existing credentials work. `key restore` makes a signer with no restart, and `key admin` gives an admin's credential. | Certificates last 180 days. | security, help | Held |
| P133 | A token lasts at most 366 days, a credential two years, and a join token a week or until its maker's credential ends. A user's file has mode 0600, and the cluster stores only the hash. | Expiry goes by each node's clock. | users, security, install | Held |
| P134 | A gateway answers a stranger with no more bytes than it got, and takes no replayed packet. |  | connections | Not reached |

## Images

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P67 | A desktop's disk is never built on a wrong or damaged layer: layers go by hash, each block is checked when read or sent, and a bad or missing one is fetched. | Some node has a good copy. | brief, images | Held |
| P68 | Replacing or removing an image changes no desktop, and a layer that any image, desktop, standby or other site needs is never collected. |  | images | Held |
| P69 | After `image push` every node of those sites gets the layers, also one that was down or joins later; `image skew` and `image verify` report truly. | The site answered the push, and the node has room. The fetch stops under `--copy-ahead=false`. | images | Held |
| P70 | Import refuses files that are not disks, are truncated or are in use, and then changes no image. | A raw disk of no known format that is cut between two sectors needs P208. | images | Held |
| P103 | With no guest named, a bootable image gets a virtual machine, and no stand-in writes over a file system; a `--workload` that would is refused. |  | desktops, CHANGELOG | Held |
| P135 | Scrubbing and `image verify` repair rotten blocks. `verify` exits with 1 if a copy stays bad or no node has a layer. | They read through the page cache. | images | Held |

## Upkeep

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P71 | A drain empties a node or site by live moves, reboots nobody, goes on after the failure of any node, and returns only when nothing is left. | Room elsewhere. Pins and lost desktops' standbys hold a site's drain. | upkeep, scale | Not reached |
| P72 | A drained node or site takes no new desktop or move in until `undrain`, which cancels the drain's remaining moves. | A drained node takes a failover if no other can. | upkeep | Held |
| P73 | `node remove` deletes a replica only once its replacement has caught up, gives no standby up, needs three other nodes and room for a failover, and can be called off by `undrain` until the lock-out. | A signer other than that node. It waits while a copy is set aside. | upkeep | Held |
| P74 | While moves are paused no cutover begins into, out of or inside the site, transfers stop in about 250 ms, requests wait and never time out, failovers go on, and silent sites hear later. | A cutover that has begun is finished. A rescue from a failing host goes on. | upkeep | Not reached |
| P75 | A dry run changes nothing, and says truly whether the move would be refused. | Error of about a quarter. While the host is down it has no figures and exits with 0. For a hung guest it exits with 3. | upkeep, CHANGELOG | Held |
| P76 | An upgrade, one daemon at a time, costs no quorum and no reboot; until all nodes run it a site refuses new features; every stored format still opens. | Releases are one protocol version apart: here 7abad894 and this one. | guarantees, upkeep, CHANGELOG, testing | Held |
| P77 | Transfers use no more than the site's rate, and `--copy-ahead=false` stops copying ahead, also for transfers under way. |  | cli, moves | Held |
| P136 | A node may go back until `site.upgraded`, and afterwards an old daemon exits and names both versions. | A new site begins in the newest version that all its founders speak. | upkeep, CHANGELOG | Held |
| P137 | A node or site joins with no restart of another, and a failed `join` can be repeated. A site takes no desktop before its third node. | Creates may wait for the name sync. | install, scale | Not reached |
| P138 | `doctor` changes nothing, makes its listed checks, and exits with 1 if a line says `FAIL`. |  | install | Held |
| P139 | If DNS fails, a node keeps its last good addresses, even across a restart, with an alarm, and no desktop notices. |  | install | Not reached |
| P140 | An unknown key in a node's file or a scenario is an error that names its line. |  | node, scenarios | Held |
| P141 | Ctrl-C stops only the watching of a move or drain. SIGHUP ends a command or daemon as Ctrl-C does. | Not under `nohup`. | help, CHANGELOG | Held |

## A lost site

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P78 | A recovered desktop boots at one site, in a higher epoch, from a disk that it really had, with every write acknowledged before the time shown; revoked tokens stay revoked. | A sound checkpoint, and one of P183 and P185. | guarantees, lost-site, R1 to R3 | Held |
| P79 | A lost site that returns runs nothing and erases nothing. | It can reach another site. | guarantees, R4 | Held |
| P80 | Nothing is recovered unasked; orphaned standbys and their names stay until an operator decides. |  | lost-site, R2 | Held |
| P81 | `declare-lost` refuses a node that is up or a site that answers, and lists every desktop there; it, `site recover`, `node remove`, `roster expel` and `desktop recover` act only with `--yes`. |  | guarantees, cli | Held |
| P142 | After `declare-lost`, a desktop in doubt resumes at its source in a higher epoch, unless it has moved on. | Every other site has answered or is lost too. It waits as recoveries do. | guarantees, R6 | Held |
| P143 | A recovered desktop has its pin and commute. One assigned since has its new user and no tokens, and one deleted since comes back deleted. | Another site had heard. | lost-site, R7 | Held |
| P144 | A standby gets a checkpoint when the desktop leaves, and on an idle link every 45 s at first and every 10 to 20 minutes later. | Copying ahead is on. | lost-site | Held |
| P145 | `site recover` with two intact disks of three loses no acknowledged write. A recovery never replaces a later ledger. |  | lost-site, X5 | Held |

## Answers that must be true

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P82 | Exit codes are as listed: 0 only if the thing was done, 1 if it failed, 2 for bad usage, 3 only if it was refused, 4 if a site did not answer, 130 if interrupted. | After 4 an order may stand, or arrive later. | cli, help | Held |
| P83 | A move that is said to have arrived did, at the place named, with the freeze that it really had; one said to be cancelled, refused or failed did not. |  | cli, rush | Held |
| P84 | `desktop show` and `desktop list` give the true state, host and epoch, never an older epoch than before, and never "not found" for a desktop that exists. | `list` misses only one that changes site during both its rounds. A source in doubt shows it as held, with `in_doubt`. | cli, scale, guarantees | Held |
| P85 | Every stop of over 500 ms, and every reboot, is in the desktop's stalls or events with its cause. | Stalls that pile up are recorded as one. One that no node saw begin, or that a crash cut short, is "at least" so long, and at most 2.25 s longer. | guarantees, monitoring, overload | Failed in 1 of 397 |
| P86 | Every order that is carried out is in `events` with who gave it; each move is counted once in metrics and reports. | History holds 10,000 orders and 30,000 other events. | monitoring, rush | Held |
| P87 | `desktop ready` says ready only if the standby is fresh and nothing would hold the move up; `desktop standbys` gives a true checkpoint time. |  | desktops, lost-site | Held |
| P88 | `status`, `/readyz` and `/livez` tell of down nodes, lost quorum, degraded desktops and stuck sites, and clear when all is well. |  | monitoring, operations | Held |
| P89 | `bulk-create` and `bulk-issue` change nothing if any row is wrong, and may be run again. | Every site answers. | desktops, users | Held |
| P146 | A listing has every change confirmed before it began, whichever node answers. With a silent site it prints the rest and exits with 4. |  | cli "Listings" | Held |
| P147 | A move's queued, sending and held times add up to what it took, and `rush report` counts moves as on time or late by its table. | Sites' clocks agree. | rush | Held |
| P148 | `rush forecast` changes nothing, gives the rate that each link needs, and names drained or paused sites. | It foresees no first lack of cores, and misses its goal of 5 points. | rush, CHANGELOG, performance | Held |
| P149 | The console marks a silent site as old after 4 s, goes on if its node is lost, and refuses an action that a later order has overtaken. | Chromium. | console | Not reached |
| P150 | `/metrics` needs a viewer's token, and no label names a desktop or user. Only admins read `operator.*` events. | `metrics_listen` needs no token. | monitoring | Held |
| P151 | A sheet may have any listed separator, encoding, order and case. A column that looks like a setting is an error. | Up to 16 MiB. | desktops | Held |

## Power cuts and restores

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P97 | A checkpoint with writes that a restore has undone is set aside, and is never replaced, evicted or dropped for a deletion. | An erasure removes it. | guarantees, R8 | Held |
| P152 | After a whole site restarts, no desktop runs, opens its disk, lets its user in or leaves until the other sites or its witnesses have answered; `status` names the silent ones. | See P199 and P200. | README, data-folders, N5 | Held |
| P153 | A restored site stops and sets aside a desktop that had left, erases or sets aside one that was erased, and reports as lost one that it forgot. | Once it is in touch. If the copy has a past that the other lacks, see P189. | data-folders, N4 | Held |
| P154 | One node's `data_dir` may be emptied or restored from a backup of any age; it catches up, and its desktops boot on their peers. | `run_dir/marks` is left alone. | data-folders, D8 | Held |
| P155 | A node copies a missing or damaged ledger from the others. If none has one, the site waits and starts no empty one. | Until `site recover`. | data-folders, L4 | Held |
| P156 | A daemon refuses another node's `data_dir` or `run_dir` without changing it. |  | data-folders | Held |
| P157 | A node deletes a disk only if it was erased or given up. It sets any other aside under an alarm, which ends within seconds of its removal. |  | data-folders, D7 | Not reached |
| P158 | `node export` saves a folder's disk with no daemon, changes nothing there, names the file only when whole, and says if blocks may be old. | It has the layers. | data-folders, help | Not reached |

## Standbys and the link

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P159 | A desktop leaves a standby at each site that it leaves, so a return sends only changes. An interrupted transfer resumes. | It was not evicted. | moves | Held |
| P160 | A commute keeps a fresh standby at its other end, and `prepare` does so for 24 hours. | The link has room. | moves, desktops | Held |
| P161 | Standbys give way when a disk fills or the quota is passed, and no move is refused for their sake. One that may be a last copy keeps its disk. |  | moves, R2 | Not reached |
| P162 | On a full link, moves keep at least half and remote users a quarter, and typing is not held back. |  | moves | Not reached |
| P163 | Copying ahead favours users who will probably come, and each late trip raises a desktop's priority. |  | moves | Not reached |
| P164 | A move whose node fills, ails or is out of reach for 15 s goes on at another. One that names a node with a slow disk is refused at once. | Another has room, and the move names no node. | moves, sick-nodes | Held |

## Guests

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P104 | A viewer's keys, lock keys and pointer reach the guest as they were made, and no key repeats through an outage. | The guest has the layout and the tablet's driver, and booted after the upgrade. A viewer that sends characters needs `vnc-LAYOUT`. | qemu | Not reached |
| P105 | A guest that sleeps is woken by its user in about 3 s, and one that QEMU halts is resumed within a second or rebooted. | An idle connection takes 20 s. | qemu | Held |
| P108 | A guest's DNS works while any of its node's name servers does, and it gets the node's search domains. | Not with `guest_allow = []`. | guest-network | Held |
| P165 | `desktop stop` waits for the guest to power off. After `--timeout` it exits with 3 and leaves the guest running. | Not with `--force`. | qemu | Held |
| P166 | A console carries each byte once and in order, keeps a paste whole, and gives a new connection the last 64 KiB. | A reader is reset if the network is 1 MiB behind, or 128 MiB are unread. | qemu | Held |
| P167 | A guest keeps its MAC address, UUID and devices through moves, also between QEMU 7.2 and 10.0. A move that QEMU cannot take is refused with its reason. | KVM is untested. | qemu | Held |
| P168 | A connection that a guest has made outwards outlives moves and daemons' restarts. | The node that opened it is not out of reach for 10 s. | brief, guest-network | Held |
| P169 | A notes tab keeps unsaved text through outages, keeps text that a recovery lost through a reload, and sends nothing to another desktop. | Up to 60 KiB. | stand-in | Not reached |
| P170 | The `kv` service keeps all its data through a move. When it is full, a write fails with `OOM` and changes nothing. | Not through a reboot. | stand-in | Held |

## The demo and the lab

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P171 | `demo` moves a desktop there and back, fails if an increment or checksum is wrong, and cleans up. `go test ./...` needs only Go 1.26 and five minutes on two cores. |  | README, stand-in | Not reached |
| P172 | `lab run` exits with 0 only if the run was valid and no promise broke. It cleans up and writes its report, also on Ctrl-C. | Shaped links need root. | scenarios | Not reached |
| P173 | `lab simulate` gives the same report for the same file, options and seed, on any number of cores. |  | simulator | Not reached |
| P174 | A calendar's seed means the same month in the simulator and on real nodes, and nodes never see a habit. |  | calendars | Not reached |

## Speed (measured results, not guarantees)

| Id | Promise | Conditions | Where | Result |
|---|---|---|---|---|
| P90 | **brief** 40 sites and 12,000 desktops of 8 GB make 1,500 moves an hour on 100 Mbit/s links; only overlay and memory cross the link. | None. The documents show it only simulated or scaled down: see P175. | brief, README, performance, sizing | Not reached |
| P175 | Over a month with patches and outages, the share of trips that end within 15 minutes is the README's. | Simulated. | README, performance | Not reached |
| P176 | A real 2 GiB desktop makes a first visit in 12 to 14 s and returns in 1 to 1.4 s, with freezes under 250 ms. | Medians, at cf2d4c0 or earlier. | README, performance | Not reached |
