# Clients trusted an expelled node for up to 180 days

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a client sent its token to any certified node, removed or not.

**Cause.** Clients had no roster.

**Fix.** Each request says how many removals the client knows of, and a node that knows more answers with the signed entries. The client checks them against the cluster's key, keeps them in the user's cache folder, and refuses those nodes' handshakes.

That left out a client that reached the expelled keys first. So before a client uses a connection, it now asks another node of its file for the removals, with no token, and reads that folder again.

**Status** open for a client that has never heard of the removal, and reaches no other node within a second. No fix is possible that keeps a lone node usable. All that such a client sees comes from keys which the thief holds, and so can be just what it would see of a sound node that is cut off. Refusing both would end `site recover` at a site's last node, and `status` at the first node of a cluster. Short certificates come to the same refusal, later.

**Cost.** One header in each request, and a small file once a node has been removed. One more handshake for each command, and once a minute for a client that goes on making connections. A second's wait if all the other nodes of the file are silent.

**Test.** `TestAClientShowsNoTokenToAnExpelledNodesKeys`, which also has the open part.
