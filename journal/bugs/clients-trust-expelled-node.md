# Clients trusted an expelled node for up to 180 days

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a client sent its token to any certified node, removed or not.

**Cause.** Clients had no roster.

**Fix.** Each request says how many removals the client knows of, and a node that knows more answers with the signed entries. The client checks them against the cluster's key, keeps them in the user's cache folder, and refuses those nodes' handshakes.

That left out a client that reached the expelled keys first. So before a client uses a connection, it now asks another node of its file for the removals, with no token, and reads that folder again.

That left out a client that reaches no other node. We argued that no fix could keep a lone node usable, and so assumed that a client must send its secret. It now [signs each call](../signed-calls.md) for the node that it has reached, and no other takes that signature from an expelled one. A bearer token from an earlier release is still shown.

**Cost.** One header in each request, and a small file once a node has been removed. One more handshake for each command, and once a minute for a client that goes on making connections. A second's wait if all the other nodes of the file are silent.

**Test.** `TestAClientShowsNoTokenToAnExpelledNodesKeys`, which also repeats what the thief heard at a sound node.
