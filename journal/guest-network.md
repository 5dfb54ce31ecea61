# A network for guests

A guest had no network card, so the only service that could move was our own stand-in. The aim was ssh, HTTP and Redis in an ordinary Debian,
through 20 moves, with no root and nothing to set up on a site's network.

## Where TCP ends

| Option | Why not, or why |
|---|---|
| A tap device and an address that follows the guest | Needs root and routing at every site, and gives the guest a way out that no lease guards. |
| QEMU's own user network, with forwarded ports | Its sockets are the source node's, so every connection dies with a move. |
| TCP ends in the supervisor, which bridges it to a session's stream | The stack's state would have to lie in the guest's memory, with no pointers. No library's does, so this means writing a TCP. |
| **Packets travel to a stack inside `connect`** | Both ends of TCP are then in things that move whole or not at all. Nodes keep nothing. |

Only the last was built. Its packets could have been datagrams of their own, or chunks in a session's reliable stream. TCP over a reliable stream has a bad name,
but here the stream is the better transport: it is paced by a model that light loss does not slow, it is told the uplink's grant, and it resumes the moment that the desktop
speaks from its new node. As datagrams, the guest's TCP would meet 1% loss with Cubic, which the design's measurements put at 1.5 Mbit/s, and would come out of each freeze on a retransmission timer of 200 ms or more.
In the stream the inner TCP sees no loss, and a timer that fires in a freeze only sends a duplicate. The price is that one `connect`'s connections delay each other.

That leaves two places at which a move could lose a packet, and each loss would cost a timeout on top of the freeze.

- Frames that the guest has sent and the session has not taken. They wait in a ring for each client in the guest's reserve. Leaving them in the card would have needed no ring,
  but one dead client would block the rest, and QEMU purges its queue when it stops.
- Frames in the socket to QEMU. I planned to take them back as the console does. But a stopped QEMU still reads one frame and holds it where no state is saved, so the supervisor instead
  waits, for at most 10 ms, until the socket is empty before it stops the guest. That made taking back needless.

The client's window is 256 KiB because whatever is in flight may be part of a last delta three times over: in the guest's socket, in the ring and in the session.

## Outward connections

The stack that ends them could live in the daemon, which has the roster and the uplink. But it parses whatever a guest sends, and a guest that finds a panic should not take a node with it.
It could live wholly in the supervisor, but that has neither, and keeps the settings that it started with for months. So the supervisor has the stack and the daemon has the sockets.
The split also gave the second check of the lease. Its cost is that a restart of the daemon resets outward connections, though not users'.

A plain stream between the two would turn a crash into a clean end of file, and a cut download would look whole. So the data is in chunks, and only an empty one ends it.

After a move the guest must learn that its connections are dead, also those on which it only waits. A reset needs the exact sequence number, which would have to be tracked for every packet.
Instead the reserve lists only addresses and ports, and the new router sends a SYN for each. The guest answers with a challenge, and the router's stack, which knows no such connection, resets it with the right number.

The first meter for this traffic reused users' `Admit`, which lends a quarter of a second of the offered rate. A sender that waits instead of dropping ran up a debt in its first unscheduled burst, stalled,
and burst again: 59, 4, 0, 7, 25 and 5 MB/s in successive half seconds, on a link of 11.8. With a leeway tied to the grant it settles. In a real guest, 20 MiB took 10.3 s out and 10.0 s in on an uplink set to 16 Mbit/s.

## Two models of machine

An arriving QEMU starts before its memory has come, so it cannot know whether the guest has a card. QEMU does load a state that lacks a device, but the guest would then carry that device for good and could never
go back to an older node. Telling the destination in the first frame would miss preloads, which have only the ledger. So the model is a word in the reserve, and the restore adds the card and the seed by `device_add` before it loads.
A Debian guest moves both ways between QEMU 7.2 and 10.0 like this.

A guest that boots in a half-upgraded cluster must stay movable, so it gets no card. I first went by the versions that the transport had happened to hear. That passed one trial and failed the next:
a daemon that has just restarted has heard from no other site. It now knocks at every node that it does not know to be upgraded.

The seed is an ISO made by each node. QEMU's `vvfat` would need no library, but lays files out in the order of the node's directory, and a guest may move between reading the directory and the file.

## The clock

QEMU stops the guest's clocks at every checkpoint and pause, and no command sets them. An agent in the guest would not suit a stock image. But the two offsets are in the saved state, so the restore edits them.
Adding up the length of each stop would add up each measurement's error too. The supervisor instead keeps the instant at which the clock should have read zero, and only the gap between save and load comes from two nodes' wall clocks.
After 60 moves a boot sector's cycle counter was 0.01 and 0.02 s behind in two runs. Debian's clock, 0.50 s behind from its boot, was 0.51 s behind after ten moves.

## Results

`docs/performance.md` has the trial. At the median a move adds some tens of milliseconds more than its freeze, as it did on the console. The one run that passed 500 ms was the fastest download, and it did so only in the moves
during which the machine's load rose from under 10 to over 60. Its first ten moves added 152 to 245 ms. On two cores that other work also used, all data was exact but a move added 0.74 s at the median and 1.9 s at most,
so CI checks that trial's data and not its times.

Not tried: KVM, a distribution's downloaded cloud image, Windows, and IPv6.

## Why a stale guest sends nothing

These passages were taken from the manual for release 6.

A stale copy of a guest cannot send anything. QEMU has no socket to the network, and each packet passes two checks of the node's lease, one in QEMU's [supervisor](../docs/qemu.md#one-owner) and one in the daemon.
Since the node's clock may have stood still, the daemon also waits until a majority of the site's voters have vouched for that lease. That costs a round trip of the LAN, or up to 100 ms if none answers.
