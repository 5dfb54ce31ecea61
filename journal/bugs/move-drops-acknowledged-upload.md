# A move or a power-off lost an upload that was wholly acknowledged

**Found by** a tester of the clients.

**How it showed.** A guest sent 800,000 bytes to a busy server and closed. It was then moved or powered off, and the server got about 120,000 bytes and a reset.

**Cause.** The router acknowledges what it has only buffered. It lay in the guest's supervisor, and ended with that.

**Fix.** The router now lies in [a holder](move-resets-outward-connections.md), which outlives a move. When the guest ends, the holder resets only the flows on which the guest had yet to end its data. It passes the rest on, for up to five minutes.

The tester's case then still failed in half its runs. A guest that had been cleared away passed for a paused one, which may have moved, so its holder waited 30 s. A closed guest now keeps its last command.

**Cost.** Such an upload can reach its server after the guest's lease has ended. All of it was taken under that lease, so it is like a packet in flight. It is still lost if the holder's node dies, and the server then sees no end of the data.

**Test.** `TestAWholeUploadOutlivesItsGuest` and `TestAGuestThatHasBeenClearedAwayStillSaysWhetherItEndedPaused`.
