# The policy's rules in full

The manual gives an operator the outline of [how moves work](../docs/moves.md). This entry has every rule and threshold as they stood when that page was shortened, each with its reason.
The constants are in `internal/policy/constants.go`. [crowded-day](crowded-day.md), [late-moves](late-moves.md), [link-scheduler](link-scheduler.md), [last-delta](last-delta.md) and [second-copy](second-copy.md) say how they were chosen.
[moving-ahead](moving-ahead.md), [scattered-writes](scattered-writes.md) and [swamped-links](swamped-links.md) have since changed some.

## Dense encoding

Copying ahead can also use **dense encoding**, which makes a real guest's pages [smaller still](../docs/performance.md#a-real-desktops-refreshes) but is about 40 times as slow.
Both ends predict each 8-byte word of a page from its old version and from the words before it. The sender then sends only which prediction was right, and the words that none matched.
A move never uses it. A refresh uses it when all of these hold:

- Half of the cores at each end are idle, and the sending node is below its limit of one dense refresh for every four cores, and three in all.
- There is time. At 400 KiB a second, the refresh must take at most five minutes, a quarter of the time until the desktop is expected to leave, and a quarter of the standby's age.
- The batch has enough to gain. Random data and small changes gain nothing, and a stand-in writes nothing else that would.

Dense encoding takes one core and up to 100 MB at each end, and leaves the rest of the link to other transfers. A move that is requested meanwhile waits a second or two for the current batch.

## Predicting the next trip

The host predicts when the desktop will leave, and for where, from what it did at the same time on each of the last seven days. The same weekday one and two weeks ago outweighs the other days,
so weekends and shifts are learnt without a calendar or a time zone. Until there are such trips, the host uses the times in the operator's sheet, or else expects a stay of 12 hours. That guess goes on counting as one day's evidence, so a single long stay is not believed.

## Whose bytes go first

A link that is too small cannot keep every standby fresh. If it kept them all equally stale, every user would be late. So it first serves the desktops that are cheapest to finish.
A desktop's cost is the bytes that its standby lacks, plus those that it will change before it leaves, divided by the probability that it goes to that site.
It is also divided by how soon the desktop may leave: the chance of each of the next days, counting for 1/e with each day until then. [who-is-coming](who-is-coming.md) has that rule.

On a crowded link, the users who are late are therefore those who change the most. So that the same ones do not lose every day, each of the first five late trips in a row from one site takes about a tenth off a desktop's cost.
That lets users who cost about the same take turns. A much dearer one gets its turn after five to nine late trips, chosen at random so that not all have theirs on one day. Each late trip then divides its cost by four, until it is on time again.

## Which pages wait

A page that changes again before the desktop leaves has to be sent twice. So the host counts how often each page has changed in about the last eight hours, and estimates the chance that it will stay unchanged until the move.
Small writes land on the same page by chance, so a page's first two changes do not count against it. That allowance ends once the page has been copied ahead whole, rather than as a small difference.

| Chance of staying unchanged | When the page is copied ahead |
|---|---|
| 80% or more | In its desktop's turn. |
| 50% to 80% | Later, as if the desktop cost four times as much. |
| 20% to 50% | Only when the link has nothing else to carry. |
| Under 20% | Not yet. Its chance rises as the time to leave comes nearer. |

A site whose probability is under 50% also gets only time that nothing else wants. The host scans a desktop for changes at least every ten minutes, and more often near the start and the end of a stay.
Each refresh costs both nodes work, so it waits until the standby lacks a 4,096th of the memory's size for each hour that the desktop is expected to stay. For 8 GiB, that is 16 MiB at the start of a workday and 2 MiB at its end.

## The order of the schedule

The leader of each site's ledger also schedules the site's uplink, in both directions. It grants each transfer a rate, and the transfer sends at the lower of its two sites' grants.
The first in line gets all that it can use, and the next gets what remains. The order is this:

1. Cutovers.
2. The traffic of users whose desktop is at another site.
3. Moves that can still be on time.
4. Late moves that are small or overdue, as described below.
5. Copying ahead.
6. Other late moves. The larger one is, the longer it waits.
7. Everything else: pages that will probably change again, unlikely sites, [checkpoints](../docs/lost-site.md) and [rollouts of images](../docs/images.md#rollouts).

## Deadlines

A move is due 15 minutes after its request, or as [`on_time`](../docs/node.md) says. The scheduler finds the largest set of moves that can all meet their deadlines on 90% of the link, and treats the others as late.
Within that set the smallest move goes first, but a move counts as smaller as its deadline nears. When half of its time has gone, it counts as an eighth of its size, or a quarter while any waiting user has a screen.
A new move counts as larger by what the link carries in about a second, which fades over its first 4 s. So it does not interrupt a move that is nearly as small.
Unless the link is crowded, a move that it carries in a minute counts as smaller by the square of its wait, from 15 s to 5 minutes and at most 32 times. While one does, no longer move counts as under half of its size.

One large move can make several small ones late, by delaying their copies ahead. So before it admits a move, the scheduler sets aside the rate that would finish, within an hour, the refreshes of the desktops that cost less than the move.

A move that will be late anyway normally waits behind copying ahead, because that copying keeps other users on time. It goes before copying ahead in five cases:

- It is worth more for each byte than the copy that is a minute of the link back in their queue, at one trip for each hour that it has waited.
- It is the fetch of a layer that moves or boots are waiting for.
- The link could carry it in ten seconds.
- Sending its user's screen across the WAN for an hour would take more bytes than the move has left.
- It has waited two hours. After four hours the oldest such move also takes a quarter of the link from moves that can be on time, so every move arrives in the end.

## Short transfers

A transfer needs a few round trips to reach its rate, and the link would be partly idle meanwhile. So short transfers run side by side: up to three when others are waiting, and up to eight in a long queue.
A move is short if the link could carry it in two seconds, and a refresh if it could in four. A move that is nearly due gets a larger share. A link has more than three lanes only if each gets 512 KiB/s.

While moves are under way, copying ahead leaves half of the link free for them. That changes when the useful refreshes that are waiting would take longer than a move's deadline, because idle time then makes somebody late.
On such a crowded link, copying ahead takes all that moves leave, and up to eight short transfers always run side by side. While no move or user is on it, transfers are granted 95.7% of its rate in place of 94.5%, which leaves little more than their headers take.
There a refresh hands its lane on about 80 ms before its end. On any link, each direction keeps a 36th of what the other carries free of that 95.7%, for its acknowledgements.

One node sends at most six transfers at once, and receives at most six. A busy node takes fewer, and each of those then gets more of the link. A waiting transfer holds no connection. It reports to the schedulers as seldom as every eight seconds, and they tell it when its turn is near.

## Users' traffic

Users do not wait for a grant. Five times a second, each node measures every desktop's traffic with other sites, and both schedulers subtract that from what moves may use.
Traffic under 8 KiB/s, such as typing, is not counted. When the link is too small for everything, these rules hold:

- Moves keep half of the link, or twice the rate at which the first move's desktop changes if that is more. Otherwise waiting users would slow down the very moves that they wait for.
- Users keep a quarter of the link, even during cutovers.
- Each desktop gets an equal part of the users' share. The desktop or the client is told its rate and keeps to it, so a screen skips frames and no queue builds up on the link.
- If a sender gets more than a quarter of a second ahead of its rate, the excess is dropped. Keystrokes and acknowledgements are dropped last.

## The link's rate

The scheduler never grants more than the site's `uplink_mbit`, or the rate set with [`site uplink`](../docs/cli.md#standbys-and-uplinks). It lowers the rate while transfers see over 12 ms of queueing delay,
which is how it finds out what other traffic on the link leaves free. A link whose own jitter is above 12 ms therefore loses up to 40% of its rate. Grants last 2 s, so moves go on while a new leader is elected.

## The pause

When the link could carry all that is left in under 200 ms, the two sites open an attempt at a cutover. The desktop still runs, but its rounds now go over UDP with forward error correction,
and wait for no acknowledgement. The code and the debug log call these rounds **sprints**. The last delta will travel in the same way, so the time that a sprint takes to be answered predicts the freeze.

A sprint is sent at the full rate of the link, whatever the move was granted. So a move that has under a third of the link first continues with ordinary rounds,
until its grant could carry the rest in one round trip, or the rounds stop shrinking. The schedule reserves a quarter of the link for sprints, or half of the move's grant if that is less.

The host then waits for a good moment to pause the desktop. That is when sprints have stopped shrinking, and queues and remaining work would add under 15 ms to the path's shortest round trip.
The limit rises to 35 ms over the first 160 ms of waiting, and then by 31 ms each second. If no such moment comes in 1.5 s, the attempt closes without a pause, and another follows.
The sprints go on between the first few attempts, so that the desktop's changes do not pile up again.
A desktop that changes faster than two thirds of the link's rate leaves no room for error correction, so it is paused after an ordinary round instead. If that was one burst, sprints begin again.

Error correction repairs a run of about 20 lost packets in a sprint, and the receiver asks again for a sprint that loses more. The last delta can survive an outage of 10 ms.
Inside a site, sprints and the last delta go over TCP.

## Repairing standbys

A site repairs its standbys over its own LAN, so the loss of any one node costs the uplink almost nothing.

| Event | What follows |
|---|---|
| The keeper reboots, loses its disk or is locked out | Its heir becomes the keeper at once. It makes a new third replica, and copies the memory to a new heir. |
| The keeper is down, drained or short of RAM when a transfer starts | Another node that has the disk takes over. It first fetches the site's newest copy of the memory. |
| The desktop must move to a node that has no part of the standby | The move waits while the keeper copies the standby to that node. |
| The desktop changes node inside its site, or fails over | Diffs are made against a stored copy of its older memory. The heir holds that too, so the new host has it or fetches it. |

The heir's copy of the memory lags the keeper's by one second for each 64 MiB of the desktop's memory, and by at least 5 s. On a busy node it may lag by two minutes more. If the keeper's disk is lost, what arrived in that time is sent again.
Any other node deletes its copy only once the keeper and the heir both have theirs. A move does not wait for a third replica that is being rebuilt.

Desktops' disks matter more than these second copies. An heir deletes its copies of running desktops' memory when less than an eighth of its file system is free, and those of standbys at a sixteenth.
Apart from that, a standby is sent again in full only if both copies of its memory, or all three of its disk, are lost before they can be repaired.

## Following a user

`connect` measures the round trip to each site, and uses the shortest of its last 10 probes. One site is **clearly nearer** than another if its round trip is a quarter shorter, and at least 6 ms shorter.
The times below are for the default `--interval 1s`, and scale with it. With `--follow=false`, it asks for no moves and gives no hints.

| When | What `connect` does |
|---|---|
| A site's round trip falls by an eighth, and by at least 6 ms, both in itself and relative to the gateway's site | It gives a hint, so that the desktop is [copied ahead](../docs/moves.md#where-to) to the nearest such site when the link has nothing else to carry. |
| A site has been clearly nearer than the gateway's for 3 s | It changes to a gateway there. It prefers the desktop's own site if that is about as near. |
| A site has been clearly nearer than the desktop's for 10 s | It asks for a move. |
| The current site has become slower, but the other is no closer than before | It waits 90 s before either change, since the current site may only be congested. If the gateway's site stops answering, it does not wait. |
| The move would return to a site that the desktop left in the last 15 minutes | It waits 20 s, and twice as long each time in a row, up to 320 s. Unless that site is three times nearer, it waits at least 90 s. |
| A site refuses the move, as when it is full | It asks the next of the five nearest sites, if that is also clearly nearer than the desktop. It asks the first again after 15 s, and then doubles the wait up to 10 minutes, adding up to half at random. |
| The desktop is pinned, the user has reached a limit, or the cluster does not answer | It asks again after 15 s, doubling up to 2 minutes, or after the wait that the cluster names. |
| Someone else moves the desktop | It leaves the desktop there for 15 s, doubling each time up to 10 minutes. To keep the desktop there, [pin it](../docs/users.md). |

The two nearest sites are probed every second, and the one in place r every (r/2)² seconds, up to 10 minutes. A user who is not
moving probes four times more slowly. All sites are probed at the start, and again whenever the nearest has become much further away.
Among 200 simulated sites, that is 1 to 2 probes a second at rest and under 4 on a commute. A probe is a packet of 38 bytes,
which is repeated after 50 ms, and then more slowly, until the answer comes. `go test ./internal/user/follow/policy -bench . -benchtime 40x` prints these figures.

## The finer rules in protocol version 4

Each page of memory and each block of disk is sent in the cheapest of these forms. Batches of them are then compressed with zstd, at the highest level that still keeps the link full.

| Form | When it is used |
|---|---|
| Nothing | The receiver's copy already has the same hash. |
| Zeros | The page is all zeros. |
| A reference | The same content is in the image, or elsewhere in the receiver's copy of this desktop's disk or memory. |
| A diff | The sender still has the old version that the receiver holds. |
| Partial matches | Parts of the page are found, at any offset, in the receiver's copy of the memory or the overlay, or in an [image](../docs/patch-day.md). Only the other parts are sent. This search is made only in long rounds. |
| Word by word | The page is full of pointers, as most of a real guest's are. Long rounds do this on links of up to 200 Mbit/s, for a fifth fewer bytes. |
| The whole page | None of the above applies. |

Pages are never matched against those of another desktop. Encoding takes about [two cores](../docs/performance.md#what-a-node-spends) to fill 100 Mbit/s, and hashing or unpacking a whole memory up to twelve for a moment.

On a **fast link**, of about 2 Gbit/s or more, zstd would hold the link up. Pages then go as the stores keep them, with no partial matches, and both ends use all spare cores.
That holds inside a site too, unless the connection proves slower. One move carries at most `net.ipv4.tcp_wmem` in each round trip, so raise that on a long fast path.
A move inside a site starts from its receiver's own copy of the memory, if most of that still holds and its disk is quick. A drain's first choice has one for any desktop that has a standby.

Copying ahead can also use **dense encoding**, which makes a real guest's pages [smaller still](../docs/performance.md#a-real-desktops-refreshes) but is about 40 times as slow.
It runs only while half of the cores at both ends are idle, and takes one core and up to 100 MB at each.

A node whose replicas could not fill a sixteenth of the file system keeps only as much free as they could fill.

A standby whose desktop cannot be found on a host gives up only its memory, since its disk may be the last copy. Nor is one deleted because something else has filled one node's disk, while its other two nodes have room. No requested move is refused for the sake of standbys or of the quota.

| Site | Probability | For how long |
|---|---|---|
| One named by `driftdesk prepare NAME SITE` | 100% | 24 hours, or until the desktop gets there |
| The other end of its [commute](../docs/desktops.md#creating-desktops-from-a-sheet) | 100% | Always |
| One that is [booked](../docs/ahead.md) | 100% | From two days before the date |
| The two likeliest, judging by its user's last trips | As learnt, if that is at least 20% | While that holds |
| One that its user is [coming closer to](../docs/users.md#following) | 30% | 30 minutes, or until the desktop arrives anywhere |

A desktop's priority also falls the longer it may stay. The host judges that by the days on which its user has come and stayed away, chiefly on the same day of the week, and forgets a habit in about a month.
So the night goes to those who will probably come in the morning, and a user who is an hour or two overdue is no longer expected. A desktop that has never moved is expected every day, and one with a hint at once.

A page that keeps changing would have to be sent twice, so it waits until the desktop is about to leave. A virtual machine tends to write again to pages that it has just written. So once the host knows when its user usually leaves,
a page is copied ahead only when it has been unchanged for about as long as there is until then. A user who leaves hours early therefore has more to send. After `driftdesk prepare`, no page waits for this reason.
Changes that are usual all over a desktop's memory hold no page back. The host scans a desktop at least every ten minutes.

An idle desktop [goes ahead](../docs/ahead.md) to a site at which its user will next be with a chance of 50%, unless [the way back is worse off](two-ways.md). Its standby is made fresh first, so the move takes seconds.
It goes back if the chance falls below 20%, as when the user is overdue. It goes home [once its user has probably left](leaving.md).

It leaves at most nine hours before its user, not counting days of the week on which it is never used. It waits for a user who usually works at home first, and at least 20 minutes after any use.
A desktop with no booking, no usual days and no connection on record never goes.

A site repairs its standbys over its own LAN, so losing or draining any one node costs the uplink almost nothing. If the keeper is lost, its heir takes over, and only what the keeper had received most recently is sent again.
That is the last 5 s, or for a large desktop one second for each 64 MiB of its memory. A standby is sent again in full only if both copies of its memory, or all three of its disk, are lost before they can be repaired.

To save that time, a keeper **preloads** a standby of 512 MiB or more into a paused process, if `prepare` names the site or the desktop is at least 40% likely to come next.
The node that such a desktop has left keeps its memory in RAM, even if that is smaller, and keeps it level with the standby. It checks every page again before the return.
Both together use up to half of the node's free `memory`, and give that up within a second when a desktop needs it. Small memories also go when available RAM is under both 16 GiB and a third of the machine's. `no_preload = true` in a node's file turns both off.

A move is due 15 minutes after its request, or as [`on_time`](../docs/node.md) says. One that will be late anyway waits behind copying ahead that does more for each byte, counting each hour of its own wait as one late trip.
So a backlog drains, smallest first, once the rush is over. A move does not wait at all if the link could carry it in ten seconds, or if an hour of its user's screen would cost the link more.
It waits at most two hours, and after four it gets a quarter of the link, so every move arrives in the end.
While the late moves would together take over two hours, serving them all first would spoil the next rush. A day's wait then counts as one late trip, and brings that quarter.
A move that needs under half a minute of the link counts as requested anew after 27 minutes, so it does not wait out a rush.

On a LAN, both nodes hold their other bulk work back for the pause, for at most 100 ms at a time.

A move waits, and says why, while the daemon at either end keeps standing still for over 250 ms at intervals of under 3 s.

A move that can send nothing for 10 minutes fails. A wait for its turn on the link, or while an operator has [paused](../docs/upkeep.md#pausing-moves) it, does not count. A wait for a silent scheduler does, and so does one for a named node that is down,
or for a site that knows of the desktop in a later epoch, as it may if the source has a [stale twin](../CHANGELOG.md#ledgers-of-protocol-version-2). The reason says what that site knows.
A round that waited for the link does not count towards the 20 s, and while it waits its move's size grows with what the desktop changes.
A move whose transfers break off five times, and leave the receiver lacking as much, asks for the site's other nodes in turn. It fails after 20 such breaks that span a minute.
It also asks for another node if the one that keeps the standby has been out of its reach for 15 s.
A transfer that waits for a layer, for a site that does not answer, or for over 10 s for a replica to catch up, holds no share of a link and none of a node's places.

Repairs give way to moves. A disk that a move needs is copied first, and the dry run names any copy that the move would wait for. Where repairs fill a port or a disk, the others pause during cutovers, for at most half of the time.

## The finer rules in protocol version 6

These passages were taken from the manual for release 6.

Each page of memory and each block of disk is sent in the cheapest of these forms. Batches of them are then compressed with zstd, at the highest level that still keeps the link full.

| Form | When it is used |
|---|---|
| Nothing | The receiver's copy already has the same hash. |
| Zeros | The page is all zeros. |
| A reference | The same content is in the image, or elsewhere in the receiver's copy of this desktop's disk or memory. |
| A diff | The sender still has the old version that the receiver holds. For a disk block, the only such version is the image's. |
| Partial matches | Parts of the page are found, at any offset, in the receiver's copy of the memory or the overlay, or in blocks of the image that the desktop has in memory. Only the other parts are sent. This search is made only in long rounds. |
| The whole page | None of the above applies. |

It first deletes the second copies of memory that it holds as an heir. It then passes the standby that is least likely to be used to another node of the site, or deletes it if no node has room.
A node whose replicas could not fill a sixteenth of the file system keeps only as much free as they could fill.

The first and last rows are **hints**, of which a desktop keeps the latest four.

The host predicts when the desktop will leave from its trips of the last two weeks, so it learns weekends and shifts without a calendar.
Until there are such trips it uses the times in [the operator's sheet](../docs/desktops.md#creating-desktops-from-a-sheet), or else expects a stay of 12 hours.

A desktop's priority also falls the longer it may stay. The host judges that by the days on which its user has come and stayed away, chiefly on the same day of the week, and forgets a habit in about a month.
So the night goes to those who will probably come in the morning, and a user who is an hour or two overdue is no longer expected. A desktop that has never moved is expected every day, and one with a hint at once.

A page that keeps changing would have to be sent twice, so it waits until the desktop is about to leave. A virtual machine tends to write again to pages that it has just written. So once the host knows when its user usually leaves,
a page is copied ahead only when it has been unchanged for about as long as there is until then. A user who leaves hours early therefore has more to send. After `driftdesk prepare`, no page waits for this reason.
The host scans a desktop for changes at least every ten minutes.

A standby's memory is stored compressed. Unpacking it for a move takes about a second for each 1.5 GB that is not zeros, and a node unpacks two at a time.

To save that time, a keeper **preloads** a standby of 512 MiB or more into a paused process, if `prepare` names the site or the desktop is at least 40% likely to come next.
A node also keeps the memory that such a desktop has just left, of any size, and loads the unchanged pages from that. Whatever their source, it hashes all the pages that it loads.

One node sends at most six transfers at once, and receives at most six. Moves go on while a new leader is elected.

So a backlog drains, smallest first, once the rush is over. A move does not wait at all if the link could carry it in ten seconds, or if an hour of its user's screen would cost the link more.
It waits at most two hours, and after four it gets a quarter of the link, so every move arrives in the end. On a link that is many hours behind, it waits as long as the copies are worth more, and gets that quarter after three days.

When the link could carry all that is left in under 200 ms, the rounds change from TCP to UDP with error correction, so that a lost packet need not be sent again. The debug log calls these rounds **sprints**.
The last changes travel in the same way, so the time that a sprint takes predicts the freeze, and the host pauses the desktop only when that is short, and any write in flight is about to be acknowledged.

A desktop's memory is also sealed before it first runs on a node, so that only its own process can write it.

If the node that is to take the desktop fills meanwhile, the move goes on at another that has room.

## Where standbys are kept, in protocol version 6

These passages were taken from the manual for release 6.

The host gives each site a probability of being the desktop's next, and copies to the sites below. `desktop show --json` lists them as `likelySites`.

| Site | Probability | For how long |
|---|---|---|
| One named by `driftdesk prepare NAME SITE` | 100% | 24 hours, or until the desktop gets there |
| The other end of its [commute](../docs/desktops.md#creating-desktops-from-a-sheet) | 100% | Always |
| The two likeliest, judging by its last 32 trips | As learnt | While that holds |
| One that its user has [booked](../docs/ahead.md#telling-the-cluster) | 100% | From two days before |
| For a new desktop, [where its neighbours work](../docs/ahead.md#telling-the-cluster) | Their share | Until it travels, or has stayed for a week |
| One that its user is [coming closer to](../docs/users.md#following) | 30% | 30 minutes, or until the desktop arrives anywhere |
