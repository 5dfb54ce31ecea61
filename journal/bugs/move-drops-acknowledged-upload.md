# A move or a power-off lost an upload that was wholly acknowledged

**Found by** a tester of the clients.

**How it showed.** A guest sent 800,000 bytes to a busy server and closed. It was then moved or powered off, and the server got about 120,000 bytes and a reset.

**Cause.** The router acknowledges what it has only buffered. It lay in the guest's supervisor, and ended with that.

**Fix.** The router now lies in [a holder](move-resets-outward-connections.md), which outlives a move. When the guest ends, the holder resets only the flows on which the guest had yet to end its data. It passes the rest on, for up to five minutes.

The tester's case then still failed in half its runs. A guest that had been cleared away passed for a paused one, which may have moved, so its holder waited 30 s. A closed guest now keeps its last command.

**Cost.** Such an upload can reach its server after the guest's lease has ended. All of it was taken under that lease, so it is like a packet in flight.

## When the holder's node dies

The upload was then still lost, though the guest had its FIN acknowledged. The holder now keeps that acknowledgement back until the server's kernel has acknowledged all of the data, so a guest whose holder dies gets a reset on a connection that it knows to be unfinished.

| Option | Outcome |
|---|---|
| Acknowledge no byte before the server has | Not built. Each upload would be held to one window for both round trips together, and gVisor has no such mode |
| Keep the guest's FIN from the router | Not built. The server would get the end of the data a round trip late, and an upload would no longer outlive its guest |
| Hold the router's packets that acknowledge the FIN | Not built. A server that answers while it reads would wait for the guest, and the guest for it |
| **Lower those packets' acknowledgement by one** | Chosen. Data passes at once. The router's own FIN waits too, and the guest's repeats of its FIN are dropped, or a router that has forgotten the flow would reset them. They are answered for half a second more: without that, one that crossed the acknowledgement met a reset in 2 runs of 240 |

**Cost.** A guest's FIN is acknowledged up to 50 ms after the server has the data, unless the server's answer comes first. A guest may give up on a server that reads nothing for as long as it repeats a FIN, and the upload then goes on. Bytes before the FIN are still acknowledged early, as by any proxy.

**Test.** `TestTheEndOfAnUploadIsAcknowledgedOnlyOnceItsServerHasIt`, `TestAWholeUploadOutlivesItsGuest` and `TestAGuestThatHasBeenClearedAwayStillSaysWhetherItEndedPaused`.
