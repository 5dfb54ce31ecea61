# Joining, leaving and the cluster's key

**The problem.** The roster was a file that each node had to be given by hand, with keys made in one place. It had to change while nodes run, with no global quorum,
and without making every node's disk a way to take over the cluster.

## Where the key lives

Three designs were weighed on paper, and the last was built.

| Design | Why not |
|---|---|
| Offline, with the join token as an intermediate authority for one name | The node's chain would need that intermediate for life, so a used token could go on making certificates that clients accept. Nothing could renew one either. |
| Offline, with a process on an operator's machine that polls for requests | Joining and renewal would wait for a laptop, or for one more service to install. |
| In a folder of its own, on any node that an operator puts it on | Chosen. Clients keep plain X.509, a token is used at one place and so only once, and the key can still be taken away between uses. |

The price is that removing a node and revoking an operator need a signer in reach. Letting any node sign those would have been an operator's power in every node's key.
So that an operator in a partition can restore the key there, the roster is a set that merges, and not a document with a version, which two signers would fork.

Certificates' dates count for clients and not between nodes. Otherwise a site that is cut off from the signer for long enough, or has a wrong clock, would lose its leases.
It follows that changing a node's key at renewal would gain nothing, so renewal keeps it, and the signer certifies only the key that the roster lists.

## A site that is forming

Raft's first configuration was the first three names in the roster. With a roster that changes, a fourth node with an early name would start from another configuration than the rest.
So the signer that enrols a site's third node also signs who its founders are. Until then the daemon runs as usual but its ledger neither speaks nor listens, which to
every other part looks like a site without a quorum. A separate daemon mode for forming sites was the alternative, and every API handler would have had to know of it.
A forming site is not among the roster's sites, so no name hashes to it. Once it forms, each leader enters it in its ledger, and the existing muster hands the names over.

## Spreading

Keepers ran in one process on simulated time, with 40 ms each way for a datagram and 240 ms for a pull. Each row is one run of
`go test -tags external ./internal/roster -run TestNewsReaches -v`. The site that was cut off was healed with the signer's site cut off in its place.

| Nodes | Idle, from each node every 2 s | Removal known to all in reach | To the site that was cut off, once healed | Pulls |
|---|---|---|---|---|
| 30 | 31 bytes | 0.88 s | 0.76 s | 29 |
| 1,000 | 32 bytes | 1.44 s | 2.16 s | 999 |

The bytes are the digest, before the datagram's own headers. Each node pulled once, because a digest carries its count and only a node that may be behind asks.

**A wrong guess.** A failed renewal was first retried after a minute. The end-to-end test of a restored key then took 64 s: the node had asked
the old signer just before it heard of the new one. A node now tries again as soon as it sees a new signer.

## Operators at gateways

A host was told only that a client was "an operator", by an ID of zeros, which any node could send. An operator's ID is now a hash of a secret in the token,
and the roster lists the hash of that. A host can check it, a revocation cuts it, and only a node that has seen the token can name it.
The API itself refuses only revoked tokens, not unlisted ones, so that a new credential works at a site that is cut off.

## Versions

Streams offer two ALPN names, and a last one on which each end sends its version, since TLS's own refusal says nothing about why. A datagram has no handshake.
Sending it in the sender's older version would not do: the next release has dropped that one. So it carries the sender's own version, and the header may never change.

## Whom a node talks to

Nodes talk only to nodes that are in their roster and certified by their own cluster's key. Two clusters therefore cannot mix, even with the same names and addresses.
There is one exception. A node may have been restored with an old roster. So until it hears from another site's node that it knew at its start, it asks the senders of unknown datagrams for the roster, one every 2 s. It listens only to a certified node that it does not know to be expelled, and takes only signed entries.
A node passes a call on only to the holder of the keys of the very node that it means, while that is in the roster.
`join` shows its token only to a node that proves to be of the token's cluster.

## The roster's finer rules

These passages were taken from the manual for release 6.

There is one exception. A node may have been restored with an old roster. So until it hears from another site's node that it knew at its start, it asks the senders of unknown datagrams for the roster, one every 2 s. It listens only to a certified node that it does not know to be expelled, and takes only signed entries.
`join` shows its token only to a node that proves to be of the token's cluster.

An admin's new credential connects to no desktop until the gateway and the host have heard of it.

Signers that cannot hear each other may both sign, and their entries merge. If both gave away one name, the earlier node keeps it and the later one exits.
