# The web console

## Signing in

A node's certificate is signed by the cluster's Ed25519 authority and is not for the node's address. Chromium answers a node's API port with `ERR_CERT_INVALID`.

Considered and not built: a second authority for browsers to import, which is a step on every operator's machine, and one that lets the cluster vouch for other sites unless it is constrained;
and a cookie from a local relay, which browsers send to every port of 127.0.0.1, and so to other users' programs.

Chosen: `driftdesk console` relays with the client that the CLI already has, which brings the certificate check and the change of node with it.
The link carries a code that works once, since links stay in terminals and histories. The key that it buys is in the origin's storage, which is per port, and is sent as a bearer token.
The relay passes only the page's twelve procedures, and a test holds that list to the scripts. Pasting a token remains for those who run their own HTTPS proxy.

## 12,000 desktops

Measured on a local cluster of three sites and nine real nodes with shaped links, holding 12,000 real, stopped desktops. The machine had 32 cores and a load average near 90 from other work.
Each figure is the median of 21 calls, and includes the round trip to the furthest site.

| Call | Time | Answer |
|---|---|---|
| `ListDesktops`, which was all that there was | 411 ms | 2.1 MB |
| `SearchDesktops`, first page | 94 ms | 2.9 KB |
| `SearchDesktops`, two words | 104 ms | 3.0 KB |
| `ObserveSite`, the furthest | 104 ms | 110 B, with no moves |
| `GetImageSkew` | 128 ms | 128 B |

In Chromium, seven searches took 289 to 351 ms from the input to the new count, of which 120 ms is the pause for typing.
`BenchmarkSearch` puts all 12,000 in one ledger: 1.9 ms for a page and 5.4 ms for two words, of which 0.9 ms holds the site's loop. So there is no index.
Forty sites were tried only with made-up answers, to check the drawing.

## A silent site

`Status` waits 4 s for a silent site, so polling it would have made every site 4 s old. `WatchSites` asks each site on its own schedule, in one stream.
The page passes the sites that it knows to be silent to `SearchDesktops`, which then does not wait for them, and has the other sites answer from their records of desktops that are away.
A name's registrars keep such a record, so this needed no cache, and works in a tab that was opened during the outage.

## Link load

The first version added up the delivery rates that flows already report to their schedulers. That was wrong: they cover 200 ms, and are left out below 512 KiB/s.
On a link of 2 Mbit/s, the map showed 13 Mbit/s. Now a demand carries the bytes that its flow has written, and the scheduler keeps an average that decays over a second.
The browser test requires 1 to 2 Mbit/s on that link, and three links set to 50 Mbit/s read 42 to 46 while full.

## Rounds

Rounds are in the move's report, so they reach the destination and outlive the source's daemon. That report travels with the last delta, and the history with each attempt's first datagram,
so a move keeps 20 rounds of three integers, and a desktop four such curves. Sprints can make many rounds of like size, so the sample thins the later ones.

A plain copy's size was first taken from the overlay's files, which hold overwritten blocks too, so it moved between 2.4 and 3 MiB in two runs of one test. It now counts blocks.

## The map

Sites have no coordinates. Drawn with 1 to 64 sites, an ellipse needed three styles: figures inside the rings up to 6, level names up to 16, and names that point outward beyond.
The first version turned names from 7 sites on, and cut off those of ten letters at the top.

## What each view shows, in detail

These passages were taken from the manual for release 6.

### The map

The left half of a site's ring is what comes in over its uplink, and the right half what goes out,
as shares of the link's capacity. An arrow is traffic from one site to another, and the mark on it shows how far the leading move has got.
Users' connections count as the rate set aside for them, and a cutover's UDP packets are not counted.

### A move

The coloured line shows [where its time went](../docs/rush.md#where-a-moves-time-went). Each bar is what the destination lacked when a round began, on a logarithmic scale, and the last is what it lacked at the pause.
"Saved" compares the bytes sent with one plain copy of the memory and the overlay, so it counts the standby, the base image and the encoding together.
A desktop keeps the rounds of its four latest moves. Of a move with more than 20 it keeps a sample, with the first and the last.

- **`1`:** Overview The map, alarms, the rounds of one move, and up to 12 current and 12 recent moves from each site. It counts the desktops that are out of reach or have rebooted in the last 24 hours, and says where copying ahead is off.

- **`2`, `/`:** Desktops Search by parts of the name, user, host or image, 50 to a page. A name leads to the desktop's standbys, snapshots, moves, stalls and history. One that [does not run](../docs/sick-nodes.md#a-desktop-that-does-not-run) says why, and is under "Need attention". Deleted desktops have a filter of their own.

- **`6`:** Rush The [report](../docs/rush.md#the-report), with plots of the moves and of one link's load. A late user's name leads to that move. "Forecast" shows the [next day](../docs/rush.md#the-forecast), with what-ifs. `driftdesk console` works that out on its own machine, so it is missing behind a proxy. It shows its age, and is played again every five minutes and after an order about an uplink, a drain or a pause.

### Standbys

| State | Meaning |
|---|---|
| kept fresh | Idle link time refreshes the copy, and its keeper has just confirmed what it holds. "Behind by" gives the difference before compression. |
| unconfirmed | The copy has yet to be compared with the desktop, or has been lost or changed since. What it lacks will be sent. |
| resting | The site holds a copy that is not being refreshed, because the desktop is unlikely to go there or copying ahead is off at either site. |
| blocked | The user could not have the desktop moved there now, for the reason shown. |
| planned | The first copy has yet to begin. |
| no copy | The site holds none, and is not being sent one. |

A silent site holds up no other on the map. It is marked as old after 4 s, and keeps the figures that this tab last heard, with their age. Its alarm says how old other sites' copies of its desktops are.
Its desktops are listed as other sites last heard of them, with only a name and a site. The list counts them as the overview does, and says how many no other site knows of. Their pages are marked as old, and offer no order. The Images view waits up to 4 s for it.
A report or forecast is marked as old and made again when a site falls silent or answers again, and when it has aged in a tab that was out of view.
If the node that serves the console is lost, or has no quorum, the console goes on through one from the client file that is ready.
