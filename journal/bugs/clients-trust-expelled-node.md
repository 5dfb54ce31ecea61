# Clients trusted an expelled node for up to 180 days

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a client sent its token to any certified node, removed or not.

**Cause.** Clients had no roster.

**Fix.** Each request says how many removals the client knows of, and a node that knows more answers with the signed entries. The client checks them against the cluster's key, keeps them in the user's cache folder, and refuses those nodes' handshakes.

That left out a client that reached the expelled keys first. So before a client uses a connection, it now asks another node of its file for the removals, with no token, and reads that folder again.

That still left a client that reaches no other node within a second. We held that no fix keeps a lone node usable, since such a client cannot tell the thief from a sound node that is cut off.
It need not: it now [sends only a signature](../signed-calls.md) that names the expelled node, and no other takes that. The thief can still lie to it. Bearer tokens from bd0bd81 are as exposed as before, until they are replaced.

**Cost.** One header in each request, and a small file once a node has been removed. One more handshake for each command, and once a minute for a client that goes on making connections. A second's wait if all the other nodes of the file are silent.

**Test.** `TestAClientShowsNoTokenToAnExpelledNodesKeys`, which also offers what the thief was sent to a real node.
