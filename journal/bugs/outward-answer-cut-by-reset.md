# A reset destroyed the answer that came before it

**Found by** a tester of the clients.

**How it showed.** An outside server sent a whole page of 12 kB and ended with a reset. A Linux client read all of it. A guest got about 9.5 kB, in 80 tries of 80.

**Cause.** A relay passed a reset on as soon as either of its directions failed. That discarded what its socket had yet to send, and what the other direction had yet to read. Uploads had the same fault, and so had `connect` with a client that reads slowly.

**Fix.** When a write fails, the opposite direction goes on until it has read all that there is. A socket is flushed before it is reset, in `guestnet.Relay` and in `connect`. The end of a guest, of a token or of `connect` still resets at once.

**Cost.** A slow peer holds its reset up, and keeps its place, for 5 s at each relay, [however much it takes meanwhile](cancelled-upload-outlives-desktop.md). It then loses the rest, as does a guest that needs over 5 s for the last 128 KiB. An upload that its guest resets may send its last buffers, even once the guest has stopped.

**Tests.** `TestWhatCameBeforeAStreamsEndIsDeliveredBeforeTheReset`, `TestWhatASocketHadBeforeItsResetIsRelayedThoughAWriteMeetsThatFirst` and `TestAClientGetsAllThatCameBeforeAReset`.
