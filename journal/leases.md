# A lease for each node, made of a read barrier

## The problem

A desktop may run only under a 2 s lease, renewed four times a second by a leader that a majority confirms. A site has 300 to 1,200 desktops,
so renewals must cost by the node. A slow or full disk must not stop them, or a full disk would reboot healthy desktops.

## The decision

The lease is Raft's `ReadIndex`. Once a node has applied the log up to the index that comes back, it has seen every revocation committed before
it asked. It then extends the lease of each desktop that its own copy of the ledger lets it run. That needed no message, no log entry and no
state at the leader. A separate grant message from the leader would have had to carry the same index, so it was not built.

Raft's asynchronous storage mode applies only entries that the local disk has confirmed, which would tie the lease to the disk again.
The member therefore confirms them to itself at once, and holds back only its votes and acknowledgements until they are durable.
A committed entry is on a majority's disks whatever this node's disk does.

## Who is dead

The leader judges nodes only at the moment that its own lease is renewed, and starts every clock again after a gap. Time without a quorum
therefore never counts, and a LAN outage of any length reboots nothing. A judgement carries the Raft term in which it was made, because
a leader that was cut off could otherwise commit a stale one when the LAN returned.

## Three voters, not all nodes

Making every node a voter would have removed learners and the replacing of voters. It fails for a node that restarts on an empty disk.
With five voters, hearing from three of the other four looks enough. But a candidate can hold this node's forgotten vote, and collect its third
vote after the census from a node that had already answered. Only hearing from all the others closes that, and with five voters one dead node would
then block every restart. So three vote, a starting voter hears from both others, and a larger site swaps a dead voter for a learner.
This was argued, not measured.

## A new leader, and the failover clock

The clocks first lived only at the leader, and began again with each term. Killing a host and draining the leader 25 s later made its desktop boot after 58 s, not 34.
The ledger has the date at which a node was last heard, but by another node's clock, and it does not say whether a quorum has stood ever since. Heartbeats from every node to every other
would be exact, for several times the messages. Instead each follower starts its own clock when it sees the node marked down, and drops it if its own lease lapses, which is the proof of a quorum.
Only nodes that are marked down send heartbeats to all, so that one with a bad disk is not taken for silent. A new leader still listens for 1.2 s before it gives up on anyone.

Counting from the mark less 1.2 s missed the bound of 4 s on the simulation's first seed: the leader and the follower each look only four times a second, and the leader had died too.
The follower now takes the ledger's date, held to within half a second of that estimate. A follower that has only just started or regained its lease still counts from then.

## Revoking a token

A host that is cut off keeps its lease for up to 2 s, and honoured a token for 1.8 s after `token revoke` had returned. Always waiting out a lease would slow every revocation for a rare case,
so each site asks its nodes to catch up, and the command waits only if one does not answer in 200 ms. A second hole lay behind that one: a node without a lease let input through to the held guest, which acted on it once the lease came back.
It now drops that input, and the client sends it again.
