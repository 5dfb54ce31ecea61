# One failed read of the image kept a failing host from being drained

**Found by** a tester of the fixes to the core. 044f7a6 has it too.

**How it showed.** A host's file system gave errors, and a desktop read a block of its image. No move off that host began. The desktop rebooted after `failover_after`, and idle ones on that image stayed there.

**Cause.** After the failed read the layer had to be opened again, and a move's source needed that before it sent anything. The read itself waited until the failed disk had stored the layer.

**Fix.** If a layer cannot be mended, a source and a desktop's disk go on with the file that was open, which gives right answers or errors. A read that waits [borrows its blocks](stuck-read-blocks-rescue.md) from another node of the site.
The lender looks them up, since the borrower may not be able to read even its index.

**Cost.** A handshake on the LAN for each borrowed read. Nodes of 044f7a6 lend nothing. An export borrows nothing, and fails until the desktop has left.

**Test.** `TestANodeThatCannotMendALayerUsesWhatIsLeftAndBorrowsTheRest` and `TestADesktopReadsAndLeavesAHostThatCannotMendItsImage`.
