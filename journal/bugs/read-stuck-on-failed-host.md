# A read hung on a host whose disk had failed

**Found by** a tester of the core.

**How it showed.** A read through `disk serve` met EIO at the host, and had no answer even after the failover.

**Cause.** The block was fetched from a peer, and its readers waited until the failed disk had stored it.

**The fix.** If the disk refuses the block, readers get it from memory, so the desktop can also be paused and moved. Reads that still wait fail when the writer resigns.

**Cost.** Up to 32 MiB of such blocks are shown for a desktop. Beyond that, reads wait.

**Tests.** `TestAReadOnAHostThatCannotMendItsBlockIsAnswered`.
