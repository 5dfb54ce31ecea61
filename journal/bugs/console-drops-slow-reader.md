# A console's reader that falls 1 MiB behind is disconnected

**Found by** the review of cf2d4c0.

**Status** open, but it no longer passes for a clean end.

**How it shows.** A connection to a virtual machine's console ends, with no reboot, if the guest prints 1 MiB more than the reader and its buffers have taken.

**Cause.** The guest never waits for a reader, and the output that moves with it is a ring of 1 MiB.

**What was done.** The connection used to end as if it were whole. It is now reset, and `connect` says why. A `connect` of the release before resets it too, and calls it a breach of the protocol.

**Why the rest is open.** A bounded buffer can only drop output, drop the reader or stop the guest. A gap would break the promise that each byte arrives. Linux writes to its console with interrupts off, so holding the port up would let one sleeping laptop stall the whole machine, and every other reader. Neither was tried.

**Test.** `TestAConsolesReaderThatFallsBehind` checks the reset, and is expected to fail for the rest.
