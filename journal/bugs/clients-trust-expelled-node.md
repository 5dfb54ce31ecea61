# Clients trusted an expelled node for up to 180 days

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a client sent its token to any certified node, removed or not.

**Cause.** Clients had no roster.

**Fix.** Each request says how many removals the client knows of, and a node that knows more answers with the signed entries. The client checks them against the cluster's key, keeps them in the user's cache folder, and refuses those nodes' handshakes.

**Status** open for a client that reaches the expelled keys before any sound node. It has no way to know. Certificates short enough to matter would stop a cut-off site from serving its users.

**Cost.** One header in each request, and a small file once a node has been removed.

**Test.** `TestAClientShowsNoTokenToAnExpelledNodesKeys`, which also has the open part.
