# A desktop in a browser, and a way in without UDP

## The problem

A trial as a new user found that a commuter needed Linux, a command line and a network that passes UDP. With UDP dropped, `connect` gave up after 5 s and did not say why.

## Where the client runs

A connection survives because only its two ends hold its state. So the question was where a browser's end lies. Only the first of these was built.

| | The Go client in the browser, as WebAssembly | The Go client at a node, and plain RFB to the browser | A client in JavaScript |
|---|---|---|---|
| That node crashes, or the laptop's address changes | Lost packets, as for `connect` | Keys in flight may or may not have arrived. Mending that is a second session protocol, in JavaScript | As the first |
| Finding the nearest site | The same code | The node can measure only its own distance | Written again |
| The user's key | Stays in the browser | The node must hold it, and the browser a cookie | Stays |
| Download | 5.4 MB, gzipped | noVNC only | Little more |

The download is the price: about 1 s of a 50 Mbit/s link, once for each release. `follow` compiled for `js` once two functions on files had stand-ins, and it ran in Chromium at the first try.

**The API goes as TLS inside a WebSocket,** and not by `fetch`. That encrypts twice, but the client's signatures, its checks of a node's name and its choice among nodes all stay as they are, and nodes need no CORS.

**The page is on the API's port,** told apart by the TLS name. A port of its own would have needed a second address for each node in the roster. The cost is that the operator's certificate must name each node's host.
Relaying every site through the page's one address would avoid that, but then all sites seem as far as that node, and the desktop follows nobody.

**The page is a folder, and not embedded.** noVNC and the WebAssembly are built things, and `go install` must need only Go. Embedding just the scripts would let them differ from the client during an upgrade.

## UDP or TCP

The same datagrams go in the WebSocket, so a change of carrier is a change of channel, which connections already survived. Only the handshake is raced, since a login may rightly take a second.
In the lab, with UDP dropped in mid-transfer, `connect` was on TCP in about a second, and back on UDP 3 s after it returned.

- A new WebSocket for each probe would cost kilobytes four times a second, so one is kept for each near site.
- Wrong guess: that every caller of `follow.Open` wants the fallback. The demo and some tests simulate distance on UDP sockets, and TCP went round that. A caller that gives its own dialer now gets only what it gives.
- The proxy is raced against a direct connection, and not preferred to it. A laptop keeps `HTTPS_PROXY` when it leaves the office, and operators who have it set for other tools must not lose their cluster.

## What a browser made necessary

- Browsers delay new WebSockets after many have failed, and the client abandons attempts freely. So in a browser an attempt outlasts its caller, and a failure is remembered for a second. This was built in from the start, and its gain was not measured.
- A closed tab says no farewell, and a desktop has eight places, each kept for five minutes. Tabs hold Web Locks as `connect` holds file locks. Ten reloads in 30 s locked nobody out.
- Reconnecting with `Dial` would start a desktop that its user has just shut down. The page uses `Await`.
- Firefox gave no `paste` event on a canvas for Ctrl+Shift+V, though Chromium did. The key now goes to a hidden field first.
- A user's token names no desktop, so listing theirs asks every site, and anyone can make up a token. Hence the limit of ten searches a second.

## The trial

A Debian guest with X under emulation, three sites on 100 Mbit/s links, and a laptop with 1% loss and all UDP dropped. Each browser had a new profile and only the link, and xdotool typed into it. The machine's load was 22 to 39 on 32 cores.
Each run had 20 moves with pastes among them, then the daemons of all three of the nearest site's nodes killed in turn, and then 12 s offline, after which its old TCP connections stayed dead.

| | Bytes typed or pasted | Lost, repeated or wrong |
|---|---|---|
| Firefox | 1,249 | 0 |
| Chromium | 1,237 | 0 |
| Firefox, 40 moves, before the fix to pasting | 1,635 | No key, but all five pastes gave the guest's older text |

German at both ends gave `zy äöüß @{€}` rightly. When the laptop jumped to another site, the desktop followed in 22 s.

## The page in outline

These passages were taken from the manual for release 6.

### How it works

The page runs the same Go client as `connect`, compiled to WebAssembly. That is a download of 5.5 MB, which the browser keeps. It reaches gateways and the API through [WebSockets](../docs/users.md#without-udp), and checks each node by the cluster's own keys inside them. No node holds any of a browser's session.
