# A client kept asking a node without a quorum

**Found by** the review of cf2d4c0.

**How it showed.** Every command failed, and a user could not connect, although the client file listed healthy nodes.

**Cause.** Only a failed connection lowered an address's rank.

**Fix.** A node marks an answer that is due to itself: it has no quorum, or cannot reach the desktop's site. The client then ranks it last. A command that must pin one node of a site prefers one that is ready.

**Cost.** One more round trip when a command pins a node of a site.

**Test.** `TestAClientGoesOnFromANodeWithoutAQuorum`.
