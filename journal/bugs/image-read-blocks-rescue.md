# One failed read of the image keeps a failing host from being drained

**Found by** a tester of the fixes to the core. 044f7a6 has it too.

**Status** open, not yet attempted, and with no test in the project.

**How it shows.** A host's file system gives errors, and a desktop reads a block of its image. No move off that host begins. The desktop reboots after `failover_after`, and idle ones on that image stay there.
Since [read-only-host-strands-desktops](read-only-host-strands-desktops.md) was fixed, the node is shown as up and drained meanwhile, and the alarm about replicas does not name the idle ones.

**Cause.** After the failed read the layer must be opened again, and a move's source needs that before it sends anything.

**The fix to try.** Let a source go without its image, which the receiver has, and lend the guest the block from a peer.
