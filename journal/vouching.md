# Confirming a lease without one's own clock

**The problem.** A node that was suspended with its clock stopped believes in its lease for up to 2 s after waking. Replicas refuse its writes, but nothing stopped its guests from sending to outside servers beside their successors.

| Option | Cost for each outward message | Verdict |
|---|---|---|
| Wait for a read barrier | Up to 100 ms, since the leader confirms barriers with its next heartbeat. A TLS handshake would pay it several times | Kept only for when no node answers in 10 ms, as beside nodes of the release before |
| Send that heartbeat at once | A message to every node of the site, and a stall at each election | Rejected |
| Ask two other nodes, and take the first answer | A round trip of the LAN | Chosen |

One answer is enough. A successor waits a whole lease after the revocation, so while the other node's lease lasts, none runs unless that node's ledger has the revocation. The answer gives that ledger's index, and the asker waits until it has applied as much, which kills a stale process.
It fails only if the answering node was suspended too, in a site large enough to fail over without both.

One round at a time serves all of a node's guests. An answer covers all that a guest had written to its stream when the question was asked, and not one chunk, so an upload goes at a socket buffer for each round.

A suspension between the answer and the write sends bytes that the guest made while it was the owner. That is a packet in flight.

## Why a stale guest can send nothing

A stale copy of a guest cannot send anything. QEMU has no socket to the network, and each packet passes two checks of the node's lease, one in QEMU's [supervisor](../docs/qemu.md#one-owner) and one in the daemon.
Since the node's clock may have stood still, the daemon also waits until another node of the site has vouched for that lease. That costs a round trip of the LAN, or up to 100 ms if none answers.
A holder takes packets only from its own desktop, in the latest epoch that it has heard of.
Bytes that were sent under the lease may still arrive after it, like any packet in flight.
