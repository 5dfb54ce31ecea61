# A loopback port swapped clients that followed each other

**Found by** a tester of the clients.

**How it showed.** Each client wrote and closed before the next connected. Of 3,000 keys, 47 ended with the earlier value.

**Cause.** Each handshake has its own goroutine. A client could close and call again before the first had reported.

**Fix.** No new caller is answered while an earlier one has been, and is yet to be accepted.

That left one swap in 3,000. A client that was still open when its turn came gave that up for good, and the next could overtake its relay. Now each connection waits for all earlier ones that have closed by its own turn. The tester's case was not run again after that.

**Cost.** A new connection polls each open one. A caller that has gone in silence still holds up nobody.

**Test.** `TestALoopbackPortKeepsTheOrderOfCallersThatFollowEachOther`, which failed three times in five without the fix, and `TestAClientThatClosesAfterItsTurnStillGoesBeforeTheNext`.

## The session swapped them too

A tester of the fixes still saw 7 to 84 swaps in 6,000 on a unix socket. The session let a later connection overtake in four ways.

| Cause | Fix |
|---|---|
| At the desktop, a connection that had just been opened or given credit was queued already, and its input took that place | Input to an empty buffer goes to the back |
| At the client, likewise | The same for output |
| A connection that is closed is served at once | Those before it are served first |
| The turn passed while input still waited for credit | It passes once the rest fits the connection's next turn |

The tester's case then had no swap in 18,000.

**Cost.** A closed client with more input than one turn takes, about 16 KB, holds the next up for a round trip or more, and for 2 s if its service does not read.

**Test.** `TestInputThatIsInLineGoesBeforeALaterConnections` and `TestATurnPassesOnceItsInputIsInLine`.

**What no socket promises.** Input is offered to a service in order. One that cannot take it all at once, as when its answers wait for the path, may take a later connection's first.
A direct socket does the same: `close` returns while the data is still in the kernel's buffer, and a server may read its two ready sockets in either order. A client that needs more waits for its answer.
