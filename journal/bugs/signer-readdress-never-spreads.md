# A signer's own new address reached nobody

**Found by** the review of cf2d4c0.

**How it showed.** After its site was renumbered, no other node learned of it, and the site stayed without a quorum.

**Cause.** Gossip only pulls, and the others pulled from the old address.

**Fix.** A node that has been readdressed sends the signed entry that says so before each digest.

**Cost.** About 200 bytes more in each such node's gossip.

**Test.** `TestASignersOwnNewAddressReachesANodeThatCannotPullFromIt`.
