# A loopback port swapped clients that followed each other

**Found by** a tester of the clients.

**How it showed.** Each client wrote and closed before the next connected. Of 3,000 keys, 47 ended with the earlier value.

**Cause.** Each handshake has its own goroutine. A client could close and call again before the first had reported.

**Fix.** No new caller is answered while an earlier one has been, and is yet to be accepted.

That left one swap in 3,000. A client that was still open when its turn came gave that up for good, and the next could overtake its relay. Now each connection waits for all earlier ones that have closed by its own turn. The tester's case was not run again after that.

**Cost.** A new connection polls each open one. A caller that has gone in silence still holds up nobody.

**Test.** `TestALoopbackPortKeepsTheOrderOfCallersThatFollowEachOther`, which failed three times in five without the fix, and `TestAClientThatClosesAfterItsTurnStillGoesBeforeTheNext`.

**What is left.** A tester of the fixes still saw 16 to 84 swaps in 6,000 on a unix socket, and one in about 3,500 on loopback. From reading, the desktop queues a connection for service as it opens, and not as its data comes.
