# A move or a power-off loses an upload that was wholly acknowledged

This is open.

**Found by** a tester of the clients.

**How it shows.** A guest sends 800,000 bytes to a busy server and closes. It is then moved or powers off, and the server gets about 120,000 bytes and a reset.

**Cause.** The router acknowledges what it has only buffered. When the guest ends, so does its supervisor, and the daemon resets the flow.

**What a fix needs.** None has been tried. The supervisor must hand over what it has acknowledged before it ends, and the daemon must deliver a whole stream that it took under the lease. The latter changes the rule that nothing is sent without a lease.

**Test.** `TestAWholeUploadOutlivesItsGuest`, for the daemon's part.
