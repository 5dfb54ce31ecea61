# A move can add over 500 ms to a user's round trip

Busy cores only made the freeze long: any long freeze will do, even one that keeps its own promise.

**Found by** the review of cf2d4c0, in the journal: 4 of 19 runs of `TestRedisClientsRunThroughTwentyMoves` on two shared cores had one such move, with some 300 ms that the freeze did not account for.

**How it showed.** That test ran with its nine nodes, its links and its clients on two cores, beside busy loops that each had a session of their own. Loops that shared one session changed nothing, since the kernel shares cores by session.

| Busy loops | Moves | Added, median and most |
|---|---|---|
| 0 | 20 | 102 and 322 ms |
| 5 | 20 | 271 and 473 ms |
| 10 or more | The run did not end in its time | |

With five loops, pauses lasted up to 557 ms, and a request took up to 437 ms while no desktop was paused. With ten it took up to 696 ms.

**Cause.** Each packet of 226 further moves, without loops, was traced at the client, the gateway and the desktop. In 26 a request took 300 to 406 ms, and four of those were read in full. Three things add to a freeze:

- In 15 of the 26 the client's gateway was at the old site. Replies then go from the new site to the old and back, 160 ms for each exchange, until the client has gone over to the new host. That was 83 ms after it first heard from it.
- A packet that is lost just before the pause is repaired only after it, since what came early is no part of a desktop's state. The request has by then waited for up to a round trip. Through the old site, that repair costs another 160 ms.
- On taken cores, each of the five processes on the way waits for one, with or without a move.

The first two make the 300 ms. With the freezes of 238 and 276 ms that busy cores gave, they pass 500 ms.

A simulation of the stream's two ends, with 2% loss and 2,000 moves in each cell, gives the most that a move adds:

| Freeze | Straight to the new host | Through the old site |
|---|---|---|
| 300 ms | 341 ms | 416 ms |
| 400 ms | 376 ms | 516 ms, over in 1 move |
| 490 ms | 466 ms | 606 ms, over in 66 |

**Fix.** No timer or lock of a node was found to hold a packet, so the detour had to go. Once an attempt is open, the old host names its heir to the clients whose gateway is at its site. Each opens a spare channel there and names its session. The heir sends that session's packets by the spare as well, and the client takes the spare into use with no handshake when it turns to the new site. That is the table's first column.

On real nodes the spare took 250 ms to open, and was used in 20 moves of 20. The client was 80 ms from both sites with 2% loss on each link, and each pause was stretched to about 435 ms. The longest request of a move, usually 86 ms, had a median of 509 ms and a most of 534, against 541 and 581 without the spare. That is one run of each, on a busy machine.
A first measurement showed a like gain that was only noise: that client stood at the new site, had turned to it before the move, and opened no spare at all.

Two simpler designs were rejected. Only opening the channel early leaves the first answer on the detour, which by the table is 40 ms over 466. Sending input by both channels would make the desktop's route flap, since the heir's gateway passes it on to the old host while that still runs.

**What is left.** The spare comes too late for a pause of under about 300 ms, which has room for the detour. It needs the new release at the client, its gateway and both hosts. A client whose gateway is under 10 ms away opens no spare, since it has little to gain and the copies would load the uplinks.

**Cost.** A handshake for each move, and the desktop's output twice until the client has turned.

**Test.** `TestAClientHearsTheNewHostDirectlyAndTurnsToItWithNoHandshake`, `TestAClientWhoseGatewayIsBesideTheHostHearsOfTheHeir`, `TestTheLongestPauseAndLostPacketsTogetherAddUnderHalfASecond` for the table's first column, and `TestRedisClientsRunThroughTwentyMoves`.
