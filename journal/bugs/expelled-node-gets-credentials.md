# Nodes passed tokens to an expelled node's keys

**Found by** the review of cf2d4c0.

**How it showed.** The keys of an expelled node answered at the address of a neighbour that was switched off, and got an admin's token from a node that passed a call on.

**Cause.** Calls were passed on through a client's transport, which accepts any certificate that the cluster ever signed.

**Fix.** Each node that calls are passed to has its own pool of connections, whose handshake requires that node's name. A removed node is not called at all. Checking only that the peer is not removed would have left pooled connections to clean up.

**Cost.** None measured.

**Test.** `TestNodesPassNoCredentialToAnExpelledNodesKeys`.
