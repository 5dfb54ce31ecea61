# What bd0bd81 and cf2d4c0 changed

The changelog had grown to 5,700 words, most of them a list of fixed bugs, in which a reader had to find the few lines that asked something of them.
It now keeps only the upgrade steps, the breaking changes and the main features of those releases. This is the rest, as it was written at the time.

## bd0bd81

While some sites are still in protocol version 2:

- An upgraded node whose site has only two nodes up takes a running desktop only if both sites are in version 3. Otherwise the move waits, and says why. One from a host of cf2d4c0 is refused once the third node has been silent for `failover_after`.
- At those sites, clocks decide [which of two orders is later](../docs/cli.md#orders-that-arrive-late), and which tokens a [late revocation](../docs/users.md#revocation) ends.
- They drain no slow port, and a restore there is [only partly noticed](../CHANGELOG.md#ledgers-of-protocol-version-2).

### What the fixes cost

- A site holds fewer desktops, by step 1 above.
- Moves and new names wait in the first two cases of the table. So does a desktop's disk if its host's [`run_dir` was changed](../docs/data-folders.md#a-node-that-is-put-back) while a peer is down.
- A node boots at most five desktops a second, and fewer while they write hard, so that running desktops do not wait for their disks.
- A daemon that is told to stop takes up to 2 s longer, to finish its cutovers.
- A client first asks a second node which nodes have been removed. That adds a connection to each command, and up to a second if all the others are silent.
- A listing waits for one or two of its ledger's heartbeats, of about 25 ms each.
- [The journal](costs-of-the-fixes.md) compares writes and freezes with cf2d4c0's.

### Recovery

- After `site declare-lost`, a desktop in doubt stays paused until every other site has answered or is lost too.
- After a site's restore, erasures reach standbys that are newer than the backup, and a node that stayed on and does not vote starts again by itself.
- `site recover` reports a desktop that has lost all its replicas as lost, so that `desktop recover` can boot its checkpoint.
- A ledger that `site recover` forced never replaces a later one. The node that cannot go on stops with its [files untouched](../docs/lost-site.md#a-site-that-has-lost-only-some-nodes).
- `site recover` waits for a slow survivor, and locks out no node whose daemon takes connections.
- A node that has had a ledger never starts an empty one without `site recover`.
- After `site recover` or a restart of all its nodes, a site [compares its ledger](../docs/data-folders.md#a-ledger-that-is-old) with the other sites'. It stops desktops that had left, and reports those that it has forgotten as lost.
- `doctor` warns if a node's keys are inside its data folder, as the earlier steps for [an encrypted volume](../docs/install.md#an-encrypted-data-volume) left them. Do not empty that folder without sparing `etc`.
- A site that is restored to the middle of a cutover gives up a desktop that has since moved on. A node that is put back to a backup which its site's restore undid follows the running nodes.
- The first site finds the others again if it is restored with its keys from before they joined.
- A node that is a virtual machine, and is put back with its memory, learns that from the others and begins again as after a reboot.
- A standby sets its checkpoint aside, under an alarm, if its desktop's site was restored from an earlier backup. It does so before an eviction too, and is not evicted while that site waits for the others after a restart.
- A site whose voters all restart no longer waits for a node that has lost its vote.
- `desktop recover` reads a checkpoint through before it boots it, and prefers a node whose copy is sound.
- `site recover` lists checkpoints at other sites that may be later than the disks that are left, and their nodes set them aside instead of replacing them.
- `desktop recover` brings a deleted desktop back as deleted, and a reassigned one with its new user. Erasures and revocations that another site had heard of outlive a lost or recovered site.
- A restored site carries out again a `desktop assign` that its backup lacks, once another site has answered. A move no longer fails on "overtaken by a later change" after a restore or a loss.
- `node export` gives its file its name only when it is whole. Alarms advise `site recover` and `desktop recover` only where those can help.

### Tokens and access

- A token that has just been issued is not refused by a node that lags, or by the source of a move that is in doubt.
- A desktop that is assigned while a site is silent gets its user's tokens from that site when it returns. `desktop assign` says when the user needs a new token.
- Keys and console input that are waiting in a desktop are dropped when their token ends, also after a move.
- `token revoke` of all a user's tokens ends those at a site that is cut off or lost, whatever that site's clock says. It spares the replacements that were issued meanwhile, with [one exception](../docs/users.md#revocation).
- Clients learn which nodes have been removed, keep that in `~/.cache/driftdesk`, and show those nodes no token. A node passes a caller's token only to the node that it means.
- [Strangers and users are bounded](../docs/security.md#what-a-caller-can-take) at both TCP ports. One user can no longer fill a gateway.
- A client, and the web console, go on from a node that has no quorum. `connect`, `disk serve` and orders for a site go on from one that cannot reach that site, and a signer's own new address reaches the other nodes.

### Users' connections

- `connect` ends a connection cleanly only if it is whole, in both directions, through half-closes, signals and a guest's own restart.
- It enters at the desktop's own site if the nearest is dead or cut off, follows a desktop that resumed after `declare-lost`, and learns of new nodes.
- It outlasts a shortage of descriptors, as `disk serve`, a daemon and a guest's supervisor do too, and frees the connections of local clients that have gone or given up waiting.
- It starts a guest that was still shutting down when a connection came, and keeps up to 128 MiB of a console's output for a slow reader.
- `connect --port` goes on at once after an outage, also beside downloads. A port that a guest has just reset can be used again at once.
- `connect` and `disk serve` replace a unix socket that a killed process has left.
- A guest's program is reset when its client's token ends or the client is forgotten, where it used to wait for ever.
- A move loses no mouse clicks.
- The notes page asks which text to keep when a recovered desktop lacks a save that the tab saw. A stand-in keeps its saved notes when its disk grows.

### Moves and guests

- A site drains a node whose port has been slow for 30 s. It also drains a full disk whose file system copies on write.
- A drain's moves to a site that is paused or silent hold up no others, and give way to its next site after 15 s. A pin cancels a move that an admin's `connect` began.
- A move is refused at once if its destination has no room for a layer. One whose destination fills on the way is placed anew or refused as full, and one that waits for its disk to be copied inside a site is no longer said not to converge.
- A guest's process that hangs as it starts is killed after about a minute. A virtual machine that this release started can still move after `run_dir` has been emptied.
- Restarting daemons no longer freezes a moving desktop. A daemon that has just stood still begins no cutover.
- A move onto two replicas keeps its freeze short if either of them is slow, or the peer fails.
- [Every move ends](../docs/moves.md#refusals): also one whose disk outruns the link, whose keeper keeps failing, whose scans are too slow, or whose destination has no quorum. Moves that cannot send no longer hold up others. Moves that share a link are no longer refused for having waited.
- A move of a virtual machine whose QEMU hangs is refused after 15 s, and a QEMU that stood still as it saved its devices can be moved afterwards.
- A move no longer stops a virtual machine whose disk is too busy for a short stop. It waits, and is refused after 20 s. A guest whose process is of cf2d4c0 may still be stopped twice before that refusal. One whose process is of 5ede9da is no longer stopped with many requests in flight, which could reboot it.
- An arriving virtual machine runs at a nice value of -10 until it has got going. Without KVM, a move to a node whose cores are too crowded for that to fit the freeze is abandoned, and in the end refused, where it used to freeze the guest for longer.
- A guest that is slow to answer a new daemon is waited for, one that no daemon can find ends, and a node makes its sockets again if `run_dir` is emptied. QEMU stops with its lease even if its supervisor hangs.
- A guest's outward connections: a server's reset is never taken for the end of its answer, many short connections no longer hang, those to a hung server are freed, and a move's reset passes the guest's firewall. DNS queries no longer use them up.
- If a source finds after a move that its tracker had missed a write, the move's checksums read `DIFFER`, with a `move.mismatch` event and an alarm.
- A move inside a site can no longer arrive with a block that had been changed and changed back just before it.

### Disks, copies and images

- A block that a disk cannot read is fetched from another replica. One that has no good copy holds up no boot and no other write while a replica is away.
- A synced write that rots after a power cut is reported as rot, unless it has lost a whole sector or its length.
- Compaction keeps to the free space, and a daemon that restarts on a slow disk no longer stalls its desktops.
- An alarm says what a desktop's disk requests wait for. A host whose disk hangs or fills is drained, with its desktops' memory, and one whose port drops large packets fails over.
- A node whose `data_dir` is restored, emptied or unmounted no longer overwrites its peers, even if its machine has not rebooted. It keeps small files in `run_dir/marks` to notice that.
- The erasure of an imported desktop waits while any site is silent, since that site may still need the same layer for an image.
- A change of a disk's size no longer voids its checkpoints, or marks a standby's nodes as down.
- A standby's checkpoint and layers are copied to each node that is given the standby, so restarts, new disks and `node remove` no longer wear them away.
- A node deletes a copy of a disk only if its ledger records that it may. It [sets any other aside](../docs/data-folders.md) under an alarm, and `node export` saves it.
- The repeat of an erasure or of `image rm` succeeds, and `image rm` also refuses a late push at sites that lacked the name.
- A site that is cut off gives up its standbys' memory when its disks fill.
- `site drain` names the images that no other site has.
- No setting of a site's clocks erases a deleted desktop early. Time in which a whole site is down no longer counts towards the erasure.
- A `desktop import` that is refused erases the disk that it had uploaded.
- `status` has an alarm for a site that lacks the memory to fail a node over.
- Pushes and imports stop before they fill a node's disk, and a node without room no longer keeps an image from its site.
- Exports, imports and `disk serve` work over slow links, where they used to take the connection for dead. `desktop export` replaces no file that appears while it runs.

### Commands and reports

- `desktop list` no longer misses a desktop that moves while it asks, and no listing lags behind an order that was given through another node.
- A reboot's length includes the time for which its site had no quorum. Stalls that wait for the ledger are each recorded, with their own times.
- `desktop start`, and a user's start, use another node if the desktop's own is full.
- A drain or undrain from the console no longer undoes a later one, nor does a repeated `desktop restore`. A `node remove` that a `node drain` of the same node overtakes does not lock the node out, and must be repeated.
- A late `token issue` is refused after `token revoke` of its user or on a new desktop of the same name, and a late `operator issue` after `operator revoke`. A late `move` or `stop` no longer depends on clocks once a later order has seen more.
- `rush report` no longer blames a link for copying ahead or for refusals, and `--site` does not change its verdict. A superseded move keeps what it sent.
- `rush forecast` expects late moves where the last day had them with room on the links, and says "nodes are slow". The console marks a forecast as old when a site falls silent.

## cf2d4c0

While nodes still run the previous release:

- A site has slow-disk protection, standbys that survive the loss of a node, checkpoints, guests that stay off and the `leaves` columns only once all its nodes are upgraded. Until then, draining a node may send its standbys again.
- Mail addresses as users' names, `desktop set` and `--ssh-key` need every node of the cluster to be upgraded.
- `rush forecast`, `rush report` and `move list` count a site that runs the previous release as not answering.

### Moves

- On a link that is too small, [far more moves are on time](../docs/moves.md#copying-ahead), because copying ahead finishes the cheapest desktops first.
- Copying ahead [sends real guests' pages in fewer bytes](../docs/performance.md#a-real-desktops-refreshes) between upgraded nodes that have idle cores, and a downloaded file no longer crosses the link twice.
- A commuting virtual machine's pages are [copied ahead once they are likely to last](../docs/moves.md#what-goes-first), and a standby that does not change costs its link under 100 bytes a second.
- `rush forecast`, `rush report` and `move list` say [how moves will go or went](../docs/rush.md), and `lab simulate` [plays a scenario in seconds](../docs/dev/simulator.md).
- `desktop ready` asks each standby's keeper, and says no for a full site, paused moves or a pinned desktop. It ends with a summary by site, and has `--summary`, `--not-ready` and `--to`.
- A desktop that writes fast moves sooner on a busy node. The daemon [raises the priority](../docs/overload.md) of the threads that finish a move.
- `prepare` lasts 24 hours in place of 12.
- The time in `move --dry-run` includes the wait for other moves.
- A move that has ended can be watched for at least a minute, however many follow it. One during which the desktop rebooted says so, and `desktop show` names who asked for each.
- The console asks before it cancels a move.

### Failures

- `desktop recover` boots [a lost site's desktops](../docs/lost-site.md) from their standbys, and `desktop standbys` shows how far back each would go.
- `site declare-lost` lists every desktop of the site, and takes `--json`. A site that is new, or that missed the command, learns of the loss from the others. The lost site's daemons exit when they hear of it.
- A standby [survives the loss or drain of any one node](../docs/moves.md#when-a-node-is-lost-or-drained), and one that is lost is sent again without being asked for.
- One [slow disk](../docs/sick-nodes.md#a-slow-disk) stalls no write and no move. A node with a slow disk, a bad port or too little CPU raises an alarm, and is given nothing new. The site drains a node whose disk stays slow, or fills, by itself.
- A [full disk](../docs/sick-nodes.md#a-full-disk) no longer stops the ledger. Once under 1/256 of the disk is free, desktops' writes are rationed and then wait.
- A crowd of requests no longer stops or reboots desktops. A busy node [slows its copies, repairs, boots and screens](../docs/overload.md) instead. A daemon that runs late raises its own priority until it has caught up.
- Desktops can be moved off a node with a [slow or lossy port](../docs/sick-nodes.md#a-bad-port) in seconds. A move that names a node with a slow disk is refused at once, with the reason.
- Nodes keep the last good addresses of [host names](../docs/install.md#host-names), and use whichever of several answers.

### Virtual machines

- They have [a network card](../docs/guest-network.md), an identity and a cloud-init drive. `connect --port` reaches any of their TCP ports, through moves, and `desktop create` takes `--ssh-key`.
- `desktop set` changes a stopped desktop's memory and CPUs, and grows its disk.
- One that powers itself off stays off. Its user's `connect` starts it again.
- A move no longer sets the guest's clock back, and a busy disk no longer reboots it during a move.
- They are placed on the nodes whose QEMU starts, once all of the site's nodes are upgraded. If the site has none, the command is refused with the reason.

### Desktops and users

- `desktop bulk-create` takes the columns `guest`, `cpus`, `leaves home` and `leaves work`, and more headings for the others. `token bulk-issue` issues tokens for a sheet.
- A user's name may be a mail address.
- `connect` names its gateway, and says why it left the one before. It no longer leaves a sound gateway while its user is idle, and leaves a dead one within a second. A lost packet next to a freeze costs much less. Upgrade users' machines to gain all of that.
- The stand-in's notes page no longer merges texts. If two tabs were edited apart, it [asks which to keep](../docs/dev/stand-in.md#web).
