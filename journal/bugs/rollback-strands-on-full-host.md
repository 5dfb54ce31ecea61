# A rollback stranded its desktop on a full host

**Found by** a tester of release 6.

**How it showed.** Other files filled a host's disk, and an operator rolled a desktop back. It stayed off beside two sound nodes for as long as the disk was full.

**Cause.** No move takes a disk that is being rolled back, so the drain waited. Only a guest's write that waits for room made a host resign, and the rollback's patience began only once it had a writer.

**Fix.** A full host resigns a desktop that is rolling back after 2 s, since it has no memory to lose. A rollback that has yet to write is given up after a minute with no writer.

**Cost.** The next host waits out a lease.

**Test.** `TestARollbackLeavesAHostThatIsFull`.
