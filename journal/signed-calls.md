# A credential that never reaches a node

Every call carried a bearer token, and nodes passed it on. A host let in any node that named a token's ID. So one stolen node opened every desktop.

## Calls

| Option | Why not |
|---|---|
| Client certificates in TLS | Only the first node sees the proof. The rest take its word, and it is the one that may be stolen |
| A signature of the date alone | A bearer token with a short life. A thief turns one `status` into `operator issue` |
| A signature of the request's bytes | Nodes decode, fill in and encode again, and the console sends JSON |
| A signature that holds only on its TLS connection | It breaks every proxy that has a node's keys, and later nodes cannot check it |
| A signature of the node, the procedure and a digest of the message | Chosen |

Most calls that a node makes for a caller are not the caller's own. Nearly all are reads, which any signature allows. Eight are changes, which `parts` lists under the calls that need them.
Those must be about the same image, user or desktop as the signed call. Nodes know each other on the API port by TLS. Only a node is asked for a certificate, which it announces by ALPN, since a browser would show a dialog.

## Clocks

[The first version](set-aside-work.md) refused a date that was a day off, or 10 minutes for calls that open something. A wrong clock then locked people out, and a former host had a day to use a ticket.
A client that corrects its date by a node's lets a thief choose the date. So a signature is fresh if its date is within 5 minutes, or if it has a nonce of that node's.
The first node's nonce comes from TLS, at no cost. A later one sends its own with a refusal, and the client repeats the call.
Calls that go to many sites lose such refusals on the way. They open nothing, so only the first node checks their age.

## Connections

| Option | Why not |
|---|---|
| Encryption from the client to the host | The only one that keeps a gateway out of its own users' screens. But the host changes within the freeze, and input is copied to the heir before the client knows of that. Not built |
| A challenge from each host | A round trip after each move. Kept for wrong clocks |
| A ticket in every packet | 136 bytes more on each keystroke and acknowledgement |
| A ticket in the next four packets, and again when the host asks | Chosen: about 27 bytes a second, and no wait at a move, since each copy to the heir brings it |

A ticket names the desktop, the gateway and the channel. Without the channel, an expelled host could log in at that gateway with a ticket that it had seen.

## Old tokens

The cluster has only a hash of a user's old token, so it can check no signature without seeing the secret. Old tokens stay bearer tokens until they end.
Four bytes of a new ID mark it as a key, so that a host asks for a ticket with no change to any ledger. That leaves 96 bits of hash.

Nodes of protocol version 4 take no keys. The first version asked a node whether to issue one, so a thief could say no and read the new secret.
Now a client that has a key issues only keys. One with a bearer token, which a thief would have already, asks whether every site is upgraded or some credential is a key.

## Costs

`BenchmarkSignedCalls`, on a busy machine: 64 µs to sign, 121 µs at each node to check, and 763 bytes of header for an operator, before nonces. A bearer token was checked once and cached, so this is all new work. We measured no call from end to end.
