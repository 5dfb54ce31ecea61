# What Driftdesk promises in protocol version 4

A model that wrote none of the product took these from the customer's brief, the README, the changelog and docs/. Ids are those of [the list at cf2d4c0](promises-at-cf2d4c0.md), which says where each is documented. P91 to P154 are new.
Rows marked **brief** give the brief's own version of a promise that the documents weaken. "The assumptions" are those of [guarantees.md](../docs/guarantees.md#assumptions).

The last column says how [the check](promise-check-in-version-4.md) reached each row. "Audit" is `tools/audit`, and "storm" and the names in code type are scenarios of the outside checker. "Cases only" means that just the known bugs' scripts touched it.

## New in this version

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P91 | A desktop whose move brought wrong memory is rebooted, wherever it is by then, and the move says so. | The source's machine outlives its full hash, and its site reaches the desktop's. | `mismatch` |
| P92 | No restore of a site brings back a revoked token or a former user. Its users wait until a registrar at another site has answered. | The registrars had heard. Not in a cluster of one site, nor after `--not-restored`. | `restore` |
| P93 | At a site that may have been restored, no operator opens a desktop or lets anyone in until another site's roster has been compared. | Not after `site recover` or `declare-lost`. | `restore` |
| P94 | A `delete` or `erase` that ends with 0 holds though its site is lost at once. One that no other site has confirmed ends with 4. | The desktop has standbys. | `confirm` |
| P95 | A token opens any desktop that is later created for its user or given to them, even if they had none in between. | Protocol version 4. | `users` |
| P96 | After `user remove` or `token revoke`, the user's tokens open no desktop, also none that is made later. | | `users`, `restore` |
| P97 | A checkpoint with writes that a restore has undone is set aside, and is never replaced, evicted or dropped for a deletion. | | `restore`, for replacing |
| P98 | A node that is put back to a history which a restore has undone follows its site. Twins that nothing tells apart are both stopped. | | Simulation only |
| P99 | A site takes moves and lets desktops leave, with no reboot, while one node has no path to the WAN or to a neighbour, in one direction or both. | The nodes concerned are upgraded. Broken by [forbidden-tcp-gets-no-detour](bugs/forbidden-tcp-gets-no-detour.md), since fixed. | `partial`, `link`, `cutover`, storm |
| P100 | Such a cut raises an alarm, which ends with it. | As P99. | `partial` |
| P101 | A site takes moves while it repairs a node, and the dry run agrees. | | `repair` |
| P102 | A desktop whose process hangs is `held` after about 7 s, with a reason and an alarm, and keeps its memory. | If its daemon restarts, it has `failover_after` to answer. | `held` |
| P103 | With no guest named, a bootable image gets a virtual machine, and no stand-in writes over a file system. | Protocol version 4. | `images` |
| P104 | A viewer's keys and pointer reach the guest as they were made, in any layout, and no key repeats through an outage. | The guest has the layout and the tablet's driver. | Cases only |
| P105 | A guest that sleeps is woken by its user, and one that QEMU halts is resumed or rebooted. | | Cases only |
| P106 | A crowd of creates waits its turn: each is made or refused as its exit code says, and no other desktop is stopped. | | `creates` |
| P107 | A site goes on after a voter's planned reboot while another is down, and loses no write if that node's disk is an old one. | The daemon was stopped cleanly. | Storm, for safety only |
| P108 | A guest's DNS works while any of its node's name servers does. | | Cases only |

## Added since 044f7a6

Their last column is of [the check of the new data path](promise-check-of-the-data-path.md).

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P109 | P7 to P9, P19 and P20 hold on links over 2 Gbit/s and in drains, also between two releases. | | Storm at 10,000 Mbit/s |
| P110 | A desktop that returns to memory that it left has the source's, and never a stale page or a namesake's. | | Storm, by its effect |
| P111 | A page that is sent as a reference to a published image, whole or in part, arrives right, though the image is removed or rots meanwhile. | | Storm with `-published`, for disks |
| P112 | A desktop does not pause to move ahead while anybody is connected, while it is pinned, or if a connection of its own would break. | The host has heard that client in the last 20 minutes. | `ahead`, for connections, and `stays`, for pins |
| P113 | A user who connects at any moment of a move ahead reaches the desktop, and can have it back. | The office's link is up. | `ahead` |
| P114 | Nothing goes ahead to or from a site that is paused, drained, of version 3 or has turned it off, nor to one that is nearly full. | | `stays`, but for a full site |
| P115 | Bookings travel with the desktop, a user books only their own, and an import changes nothing unless every row can be read. | A site of version 3 forgets them. | `bookings` |
| P116 | A guest's own flows outlive moves and daemons' restarts, and only its present epoch sends on them. One that is lost is reset. | Their holder is not out of reach for 10 s. | `flows`, for TCP, with no stale epoch |
| P117 | After a site's power cut its desktops can leave though another site is silent. | Four or more sites, and enough witnesses. | `witnesses` |
| P118 | A restored site's stale copy cannot leave, though the real desktop's site is silent. | Its witnesses were not restored with it. | `witnesses` |
| P119 | Rebalancing a site reboots nobody. | | `rebalance`, by command |
| P120 | A silent site holds up only the layers, erasures and sheets that it may have a part in. | | `silent`, for erasures and sheets |
| P121 | A client sends only signatures, which no node can turn into another order. | The token is a key. | `signed`, for calls |
| P122 | Someone whom the provider has removed loses access within 15 minutes, and those who are signed in outlast its outage. | | **no** |
| P123 | Each session is an event, and a connected user is told of an operator's within 3 s. | Host and gateway run this release. | `visits` |
| P124 | P30 and P31 hold over WebSockets, and in the users' page. | | Storm with `-noudp`, but not the page |

## Added since 7bebcf16

Their last column is of [the check of snapshots and off-site copies](promise-check-of-snapshots.md).

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P125 | Every desktop's disk gets a copy at another site, with its layers, whether it is running, stopped or deleted. It gets a new one after a site is lost. | Two upgraded sites with room. Copying ahead is on. | `states` |
| P126 | That copy is no older than the goal, or `status` names the desktop. | As P125, and the link has time. A standby's copy gives way if over an hour of copying ahead is queued. | `states`, but no miss was provoked |
| P127 | A recovered disk is of one moment, and has every write from before the time that `offsite list` or the plan showed. | As P78. | `past`, `midway` |
| P128 | A site's 150 desktops are back within a minute of the order. | | `many`, with desktops of 8 MiB |
| P129 | A snapshot is the disk at one moment of the call, and always reads the same, as an export, over NBD or as a clone. It takes no write. | | `past` |
| P130 | No snapshot goes before its time, through moves, resizes, deletions, upgrades and the loss of a node. | The nodes have room. | `past`, `far`, `oldsite`, `history`, `oneleft` |
| P131 | Each snapshot reaches a second site, outlives either, and can be read and cloned while its desktop's site is lost. | The first off-site copy is whole. | `past`, `states` |
| P132 | Snapshots stay at their two sites when the desktop moves on. | | `far` |
| P133 | Taking one stalls no write for over 50 ms. | | `takes`, on a tmpfs |
| P134 | A deleted snapshot does not come back. | | `past`, `states` |
| P135 | No user can delete a scheduled snapshot or an operator's, or reach those of another's desktop. | | `states` |
| P136 | No guest, export, move, snapshot or checkpoint sees a rollback half done, though its host or its site fails. | | `midway`, `past`, but no guest read the disk under faults |
| P137 | A rollback keeps the disk that it replaces, so it can be undone. | | `past` |
| P138 | P56 holds for snapshots and off-site copies. | As P56. | `past`, `states`, `far`, `oldsite` |
| P139 | When disk runs short, history is thinned under an alarm before any write waits, and is fetched again once there is room. | Another node still has it. | `cramped`, but not the order |
| P140 | A chain of exports reads as its last snapshot, in `qemu-img` and after `desktop import`. A wrong or missing backing file is refused. | | `past`, `far` |
| P141 | Moves and users go round a cut between two sites, and P7, P19 and P30 hold. | A third site reaches both. | `parted`, for moves |
| P142 | UEFI variables and the TPM's state go with the disk through snapshots, rollbacks, clones, growth and exports. | An export's disk has not grown since it last booted. | A Linux guest |
| P143 | They outlive moves, failovers and a lost site. The guest cannot see them, and desktops of one image share none. | | **no**, beyond the project's own test |
| P144 | P19 holds for a drain that starts from an heir's copy, and for a return to memory that has followed its standby. | | Storm and audit, by its effect |
| P145 | P19 holds for pages that are coded as heaps, also between two releases. | | Not known: nothing shows from outside which coder ran |

## Added since 2d975de8

Their last column is of [the last check](final-promise-check.md), which also reached rows above that the others had not.

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P146 | A guest keeps its accelerator until it is stopped. A node that cannot run it refuses it before anything is sent. | | Audit, for emulation. KVM does not work here |
| P147 | A guest that is slow to read its keyboard loses no key. | It is not starved of cores. | **no** |
| P148 | A revocation does not take a slow site for one with no tokens. | | `operators`, for sites that are cut or paused |
| P149 | P117 and P118 hold though the site's witnesses changed while it was off. | Few enough of all sites are silent or newly lost. | **no**: the rule was only read |
| P150 | A site drops a scheduled snapshot only for later ones that it has too, or that two sites have. | | `past`, by its effect |
| P151 | One guest's history does not stop a node's snapshots for good. | | `cramped` |
| P152 | A rollback that is repeated succeeds again, though its desktop or its snapshot has been deleted since. | | **no** |
| P153 | A lost desktop's snapshots keep its name until it is recovered or discarded, and an operator's `connect` waits for the recovery. | | **no** |
| P154 | An off-site copy is renewed while a late move waits for the same site. | It is three hours old. | **no** |

## Ownership

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P1 | **brief** At most one node runs a desktop at any moment, while nodes crash, pause or are partitioned. | None. The documents weaken it: see P2. | storm, audit |
| P2 | At most one node runs a desktop, and a stale copy can neither write, answer a user nor send a packet. | The assumptions. A node whose clocks stood still runs a stale desktop for up to 2 s. A restored site that is cut off, or a lost one that is still on, may run a second copy. | storm, audit |
| P3 | Each new process of a desktop runs in a strictly higher epoch than any before it. | The assumptions. After `declare-lost`, a desktop in doubt resumes in its old epoch. | storm, audit |
| P4 | A stale owner's disk writes are refused. | The assumptions. | storm, audit, by its effect |
| P5 | A desktop's process stops within 2 s of its node's last lease, and a standby never runs by itself. | | storm |
| P6 | Of several creations of one name, at any sites, at most one succeeds. | A name that differs only in case is refused only among sites that answer within a second. | `creates`, but not letter case |

## Disk

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P7 | **brief** Every acknowledged disk write survives a move and the crash of any single node. | None. | storm, audit |
| P8 | An acknowledged write is synced on two nodes, and survives moves, crashes, a power cut of the whole site, and the loss or rollback of one disk. | At most one of a site's disks at a time is lost or old, and no node is put back with its memory just as another fails. | storm, audit |
| P9 | A read, also after a cutover or failover, returns the latest acknowledged write, or a later one that was never acknowledged. | As P8. | storm, audit |
| P10 | A write that was acknowledged while the host's disk was late is still there after the host's daemon is killed or its machine loses power. | As P8. The spill is at most 32 MiB a desktop and 256 MiB in all. | `heavy-spill` |
| P11 | One slow disk, even the host's, stalls no write and keeps no move out of a site. | The other two replicas are up to date, the host is under 32 MiB behind. A read that misses the page cache needs the host's disk. | `cutover`, `long-slow` |
| P12 | A rotten block or damaged replica is never returned as data: it is fetched from another replica, or the read is an I/O error after 5 s with an alarm. | Some node that answers has the acknowledged version. | storm |
| P13 | `disk serve` takes read, write, flush, FUA, trim and write zeroes at any alignment up to 32 MiB; every write is durable when answered, a trimmed range reads as zeros, and requests wait through moves and faults. | The guest does not use the disk. One `disk serve` a desktop. | `sectors`, audit |
| P14 | An export is the disk at one moment of the call, with every write acknowledged before then, also if the desktop is written, moves, starts or stops meanwhile. | Refused if the desktop writes faster than the export is received. | storm, `big-export` |
| P15 | An exported file has mode 0600, appears only when whole, and never replaces a file. | | storm, but not replacing |
| P16 | An imported disk reads back as the file, and survives the loss of one node from when the command returns. | As P8. | `images`, with no fault |
| P17 | `desktop set` keeps data, identity, user, tokens and commute; a disk only grows, and new space reads as zeros. | The desktop is stopped. | storm |
| P18 | What the stand-in's page shows as saved survives a reboot, and two texts are never merged. | P8 holds. Not with `disk_off`. | storm, audit |

## State

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P19 | **brief** After a cutover, memory and disk match the source's at the pause exactly, verified by checksum. | None. The documents weaken it: see P20. | storm, audit |
| P20 | Ownership passes only if both sides' hashes of memory and disk match, and an arrived move shows both. | Dirty-page tracking misses no write. If it does, see P91. | storm, audit |
| P21 | A desktop keeps its memory unless its host's machine or its process crashes, its host's copy is damaged, or its host is silent or cannot write for `failover_after`. | Also lost if a restarted daemon, or a process that it must adopt, takes `failover_after`, and by P91. | storm, `partial`, audit |
| P22 | A daemon's restart or upgrade reboots no desktop, and moves resume by themselves. | It returns within `failover_after`. | storm, audit |
| P23 | A move that is abandoned, refused or cancelled leaves the desktop running at the source, unchanged. | | storm |

## Freeze

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P24 | **brief** The freeze is at most 500 ms, while nodes crash, pause or are partitioned; a move that cannot meet that is aborted or refused. | None. The documents weaken it: see P25. | as P25 |
| P25 | A pause lasts at most 500 ms. | Round trip at most 80 ms, cores to spare, at most one fault, which is a slow disk or spares the desktop's host. Not if two sites lose all contact as ownership passes. | `cutover`, `cutover-down`, audit |
| P26 | A site with one node down still takes moves from other sites, onto two replicas, and adds the third when it can. | A move inside it waits, unless it is a drain's. | `cutover-down` |
| P27 | A move that cannot converge is refused with figures (4 s faster than the link, 20 s without a tenth's progress, or 20 abandoned pauses), never loops for ever, and the desktop is never slowed. | | `upkeep` |
| P28 | Moves that share a link take turns so that each converges, and every move ends: one that can send nothing fails after 10 minutes, and a late one gets the link within two hours. | Paused time does not count. | `link`, but not its two limits |
| P29 | A desktop in doubt stays paused and intact, and goes on when any path heals. | Or an operator declares the site lost. | storm, by chance |

## Connections

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P30 | A user's bytes arrive once and in order, both ways, and none from a stale epoch. | The token is live. | storm, audit |
| P31 | A connection outlives moves, its gateway's crash or hang, the host daemon's restart and a change of site or address; it ends only at a reboot, with a reset, and the client is told. | The token is live; the ends are out of touch for under 5 minutes. | storm, audit |
| P32 | A move adds at most 500 ms to a user's round trip. | P25, and no fault on the user's path. | audit |
| P33 | `connect` leaves a dead gateway within a second, and goes on within a second of its path healing. | | audit |
| P34 | `connect` asks for a move to a site that has been clearly nearer for 10 s; a pin refuses the user's moves and hints, cancels theirs, and travels with the desktop. | Not with `--follow=false`. | `link` |
| P35 | A TCP connection to a virtual machine's port, console or screen survives moves; moves do not set its clock back. | For outward connections see P116. | audit, for the console |

## Recovery

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P36 | **brief** When a source or destination dies in a cutover, exactly one copy goes on running. | None. The documents weaken it: see P29 and P37. | storm, audit |
| P37 | Once faults end the desktop runs, with no operator, and its replicas are repaired. | A majority of voters, all but one replica, two nodes to write to, a good copy of each block. No quorum if one voter crashes while another is down: see P107. | storm, audit |
| P38 | A dead host's desktop boots within 4 s of `failover_after`, also if the ledger's leader changes. | As P37. | `dead-host`, audit |
| P39 | A site keeps the memory to fail any one node over, and refuses with a reason what would break that. | Not while fewer than three nodes are up, or one is drained. | `images` |
| P40 | A site that is cut off from the others keeps running its desktops, and catches up when its link is back. | | storm |
| P41 | A daemon neither crashes nor hangs under faults, crowds of requests or bad input, and a crowd stops or reboots no desktop. | | storm, `creates` |
| P42 | A full disk stops neither the ledger nor a lease: delete, erase, drain and revoke work, reads and trims go on, and waiting writes continue once there is room. | | storm, `site-full` |
| P43 | A node with a slow or full disk, a bad port or too little CPU is named in `status` and `events` and given nothing new; one whose disk stays slow for 30 s, or fills, is drained with no reboot, and that drain ends when it recovers. | Only one such node, three nodes up. | `long-slow`, audit |
| P44 | A standby survives the loss or drain of any one node, and one that is lost is sent again unasked. | | audit, by `ready` |

## Orders

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P45 | A delayed command never undoes a later one. | API programs fill in `seen`. | `late`, audit |
| P46 | A delayed command never acts on a new desktop of the same name, and never brings back an erased name. | As P45. | `late`, audit |
| P47 | A late `delete`, `restore`, `erase`, `stop`, `start` or `set` is refused after the orders that the table lists. | As P45. | `late`, audit |
| P48 | A late `assign`, `prepare`, `token issue` or `move` is refused after `delete`, `restore` or `assign`; a late `move` ends as superseded after a later one. | As P45. | `late`, audit |
| P49 | A late `pin`, `unpin`, commute or `move cancel` is refused after `delete`, `restore`, `assign` or another of its kind; a late cancel does not end a later move. | As P45. | `late`, audit |
| P50 | A late `moves pause`, `moves resume`, `drain`, `undrain`, `node remove`, `site uplink`, `roster readdress` or image order is refused after another for the same thing. | As P45. Clocks decide for a site that did not answer in a second. | `late`, audit |
| P51 | A late `token revoke` or `operator revoke` spares the tokens issued after it was given. | Late by over three seconds. | `late` |
| P52 | An order that was carried out succeeds again and changes nothing; a move repeated with its `--id` starts nothing new. | Among the 12 latest moves, or ended in the last minute. | `late` |
| P53 | An accepted move request survives the loss of any node, and ends in exactly one way. | | storm |
| P54 | A stopped desktop runs nowhere until it is started; one whose guest powered off stays off through failovers and moves; only an operator starts what an operator stopped. | | storm, but not a power-off |

## Deletion

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P55 | A deleted desktop runs nowhere, keeps its name, opens to no token, and can be restored with every acknowledged write, its user, pin and commute, until its time is up or it is erased. | P8. | storm, audit |
| P56 | Every copy of an erased desktop is removed, its private layer too, and `desktop deleted` lists each place until its copy is gone. | Each node comes back; no `site recover` or `declare-lost`. | storm, audit |
| P57 | An erased desktop does not come back, its name is free, and a new desktop of that name is left alone. | As P56. | storm, audit |
| P58 | A deleted desktop expires when its time is up and not before; `erase` refuses one that is in use. | Two nodes' clocks agree. | `upkeep` |

## Access

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P59 | A revoked token stops working within a second, on open connections too, and never works again. | The desktop's site has heard. With a node cut off, the command waits about 2 s. | storm, `revoke-cut`, audit |
| P60 | A revocation reaches sites that did not answer without being repeated, and travels with the desktop. | | `operators`, `users` |
| P61 | A live token opens its user's desktops and no other, and allows only connect, show, move, watch and prepare; it stops at expiry, at `assign` and at `delete`. | It can miss a desktop whose site was silent at issue. See P95. | `upkeep` |
| P62 | A user gets at most 12 moves in quick succession and cannot replace an operator's move; a desktop takes at most 256 requests a minute. | | `upkeep`, for moves |
| P63 | A viewer only reads, a helpdesk also starts, stops, pins, moves and revokes, and all else needs an admin; a revoked credential is refused and its streams cut in about a second. | The node has heard. | `upkeep`, `restore` |
| P64 | An expelled node is cut off within a second, ends its desktops and exits; they boot elsewhere. Nodes talk only to their own roster, a join token works once, and all traffic between machines is encrypted. | Most voters remain. | `upkeep`, for expulsion |
| P65 | A guest reaches only what `guest_allow` opens, and never the cluster's ports, loopback or other guests. | | cases only |
| P66 | The console's session never has the token and cannot issue, delete or read a disk; other web pages can use neither it nor the notes. | | **no** |

## Images

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P67 | A desktop's disk is never built on a wrong or damaged layer: layers go by hash, each block is checked when read or sent, and a bad or missing one is fetched. | Some node has a good copy. | storm, audit |
| P68 | Replacing or removing an image changes no desktop, and a layer that any image, desktop, standby or other site needs is never collected. | | `images` |
| P69 | After `image push` every node of those sites gets the layers, also one that was down or joins later; `image skew` and `image verify` report truly. | The site answered the push. | `images` |
| P70 | Import refuses files that are not disks, are truncated or are in use, and then changes no image. | Not with `--format raw`. | `images`, but not a file in use |

## Upkeep

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P71 | A drain empties a node or site by live moves, reboots nobody, goes on after the failure of any node, and returns only when nothing is left. | Room elsewhere; pins hold a site's drain. | `operators`, `answers` |
| P72 | A drained node or site takes no new desktop or move in until `undrain`, which cancels the drain's remaining moves. | A drained node takes a failover if no other can. | `operators` |
| P73 | `node remove` deletes a replica only once its replacement has caught up, needs three other nodes, and can be called off by `undrain` until the lock-out. | A signer other than that node. | `operators`, `upkeep` |
| P74 | While moves are paused no cutover begins into, out of or inside the site, transfers stop in about 250 ms, requests wait and never time out, failovers go on, and silent sites hear later. | A cutover that has begun is finished. | `operators` |
| P75 | A dry run changes nothing, and says truly whether the move would be refused. | Error of about a quarter. | `images`, `repair`, but not its error |
| P76 | An upgrade, one daemon at a time, costs no quorum and no reboot; until all nodes run it a site refuses new features; every stored format still opens. | Releases are one protocol version apart. | mixed storm, audit |
| P77 | Transfers use no more than the site's rate, and `--copy-ahead=false` stops copying ahead, also for transfers under way. | | `link`, for the rate |

## A lost site

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P78 | A recovered desktop boots at one site, in a higher epoch, from a disk that it really had, with every write acknowledged before the time shown; revoked tokens stay revoked. | A sound checkpoint; the lost site is off or can reach another. | `lost-site`, audit |
| P79 | A lost site that returns runs nothing and erases nothing. | It can reach another site. | `lost-site`, audit |
| P80 | Nothing is recovered unasked; orphaned standbys and their names stay until an operator decides. | | `confirm` |
| P81 | `declare-lost` refuses a node that is up or a site that answers, and lists every desktop there; it, `site recover`, `node remove`, `roster expel` and `desktop recover` act only with `--yes`. | | `oneleft`, for the refusals and `site recover` |

## Answers that must be true

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P82 | Exit codes are as listed: 0 only if the thing was done, 3 only if it was refused (so it has no effect), 4 if its fate is unknown. | | `creates`, `upkeep` |
| P83 | A move that is said to have arrived did, at the place named, with the freeze that it really had; one said to be cancelled, refused or failed did not. | | storm, audit |
| P84 | `desktop show` and `desktop list` give the true state, host and epoch, never an older epoch than before, and never "not found" for a desktop that exists. | `list` may miss one that changes site. A source in doubt shows it as held. | storm, audit |
| P85 | Every stop of over 500 ms, and every reboot, is in the desktop's stalls or events with its cause. | Stalls that pile up are recorded as one. | audit |
| P86 | Every order that is carried out is in `events` with who gave it; each move is counted once in metrics and reports. | History holds 10,000 orders and 30,000 other events. | storm |
| P87 | `desktop ready` says ready only if the standby is fresh and nothing would hold the move up; `desktop standbys` gives a true checkpoint time. | | audit |
| P88 | `status`, `/readyz` and `/livez` tell of down nodes, lost quorum, degraded desktops and stuck sites, and clear when all is well. | | storm, for `status` |
| P89 | `bulk-create` and `bulk-issue` change nothing if any row is wrong, and may be run again. | Every site answers. | `images`, for `bulk-create` |

## Speed (measured results, not guarantees)

| Id | Promise | Conditions | Reached by |
|---|---|---|---|
| P90 | **brief** 40 sites and 12,000 desktops make 1,500 moves an hour on 100 Mbit/s links; only overlay and memory cross the link. | Simulated or scaled down. | **no** |
