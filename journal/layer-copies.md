# Who knows where the layers are

A site must have two copies of each layer under its desktops. There were three ways to know that.

| Option | For | Against |
|---|---|---|
| The ledger lists each node's layers | One place to ask | With 300 imported desktops and their standbys, over 10 KB a node, and an entry for each fetch. It would go on listing the copies of a disk that had died, so a removal would still have to ask the nodes |
| The ledger has each layer's size, and placement subtracts it | No node is asked | It cannot tell who has a layer already, or whose disk fails. Stored desktops have no sizes |
| Nodes are asked at the moment that it matters, and the ledger has only refusals | The proof is fresh, and the list is almost always empty | A handshake on the LAN before a transfer |

The third was chosen. Collection uses the question that nodes of earlier releases already answer: which of their site's layers they lack.
A keeper cannot use that one, since a peer that has not yet heard of the desktop lacks nothing. So it names the layers, and the peer fetches and checks them.

The proof comes at the start of a transfer and not in the freeze. If that peer dies before the cutover, the source's copies are still there, since it collects none until two nodes answer again.

The simulation has only the refusals. The depot uses goroutines and real files, so fetches and collection are tested on those.
