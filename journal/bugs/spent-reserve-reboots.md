# A ledger that had spent its reserve rebooted its node's desktops

**Found by** a tester.

**How it showed.** A program went on filling a host's disk until the ledger could not write either. The node was marked down, was not drained, and gave its desktops up after `failover_after`.

**Cause.** A node that has only run out of room [stays up to be drained](full-host-reboots-its-desktops.md), but that left out errors of the ledger. A node needs no write of its own to follow the ledger, hold its lease or propose.

**Fix.** The same rule for both.

**Cost.** None.

**Test.** `TestAHostWhoseLedgerHasSpentItsReserveStaysUpToBeDrained` in the simulation.
