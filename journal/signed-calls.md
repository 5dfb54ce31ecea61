# A credential that never reaches a node

## The problem

Every call carried a bearer token, and nodes passed it on, so one `status` showed an admin's credential to a node of each site.
A client that had not heard of an expulsion showed it to the thief, and a host let in any node that named a token's ID, which every viewer can list.
The bug's file argued that no fix exists. That argument assumed that a client must send its secret.

## Calls

| Option | Why not |
|---|---|
| Client certificates in TLS | Only the first node sees the proof. The rest take its word, and it is the one that may be stolen |
| A signature of the date alone | A bearer token with a short life. A thief turns one `status` into `operator issue` |
| A signature of the request's bytes | Nodes decode, fill in and encode again, and the console sends JSON |
| A signature bound to the TLS connection | It would also stop a later node from repeating the call at the first. But it breaks every proxy that has a node's keys, and each call may be repeated by design |
| A signature of the node, the procedure and a digest of the message | Chosen |

Most calls that a node makes for a caller are not the caller's own. We read them all: nearly all are reads, which any signature allows,
and seven are changes, which `parts` lists under the calls that need them. Nodes know each other on the API port by TLS.
Only a node is asked for a certificate, which it announces by ALPN, since a browser would show a dialog.
A MAC under the two nodes' shared secret was simpler, but fails for a node that the other has yet to hear of.

We meant signatures to last a minute. But a laptop in the wrong time zone is hours off, and a client that corrects its date by a node's lets a thief choose the date.
So they last a day, as far as certificates are backdated, and orders are bound to revisions anyway. An operator's calls that open something get 10 minutes.

## Connections

| Option | Why not |
|---|---|
| Encryption from the client to the host | The only one that keeps a gateway out of its own users' screens. But the host changes within the freeze, and input is copied to the heir before the client knows of that. Not built |
| A challenge from the host | A round trip after each move |
| A ticket in every packet | 132 bytes more on each keystroke and acknowledgement, on the uplink |
| A ticket in the next four packets, and again when the host asks | Chosen: about 27 bytes a second, and no wait at a move, since each copy to the heir brings it |

A ticket lasts by the host's clock from first sight, and the host remembers each client's latest serial. So the day's slack in dates gives a gateway two minutes, and not a day.

## Old tokens

The cluster has only a hash of a user's old token, so it can check no signature without seeing the secret once. Binding a key at first use would have shut out other copies of the file.
Old tokens so stay bearer tokens until they expire. Four bytes of a new ID mark it as a key, so that a host asks for a ticket with no change to any ledger. That leaves 96 bits of hash.
While a node of version 3 is known, new tokens are bearer tokens too.

## Costs

`BenchmarkSignedCalls`, three runs at a load of 30 on 32 cores: 60 to 62 µs to sign, 116 to 119 µs at each node to check, and 763 bytes of header for an operator.
A bearer token was checked once and cached, so this is all new work. A host checks one signature for each client in 20 s. We measured no call from end to end.

## What went wrong

- We signed a disk's stream in our own dialler. Three tests that use the generated client failed, since that sends its headers before any request. The client now holds them back.
- The new question of whether keys are taken was the first empty request through an HTTP/1 proxy. Our wrapper made it chunked, and the proxy hung.

## How a client avoids expelled nodes

- A client learns which nodes have been removed from any node that answers it, keeps that in `~/.cache/driftdesk`, and calls none of them. Before it calls a node, it asks another in its client file, for up to a second.
  If none answers, an expelled node can lie to it, and read what it uploads. It gets no credential, and no node takes the signature from it. Take its address out of client files and DNS all the same.
  A running `connect` lists the gateways again every five minutes, and whenever its desktop is silent.

## Who checks each signature, and further limits

| Signature | What it names | Who checks it | For how long |
|---|---|---|---|
| Of a call | The node that is called, the procedure and the request | Every node on the call's way. One that is not named takes it only from a node that has not been removed | A day, or 10 minutes for an operator's call that opens a disk or a desktop, imports an image or lets someone in |
| Of a connection, called a ticket | The desktop and the gateway | The gateway, and the desktop's host | 2 minutes from when that host first sees it. The client signs a new one every 20 s |

An admin's new credential connects to no desktop until the gateway and the host have heard of it.

A node also keeps at most 1,024 unfinished handshakes from other nodes, and 64 channels for each token and desktop.
