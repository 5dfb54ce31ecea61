# One named snapshot came to be two disks

**Found by** a tester of release 7.

**How it showed.** The host died after it had stored a snapshot, and before a peer had. The caller repeated the request, and the new host took the later disk. Once the old host was back, the snapshot read as one disk through it and as the other elsewhere, and a rollback gave the wrong one.

**Cause.** The ID came from the request alone, and surveys compare only IDs.

**Fix.** The low 48 bits of an ID are the request's, and the high 16 differ with each take. A survey shows only the take with the latest write, and the other is dropped once that is on two nodes. A deletion covers every take of its request. A field in the snapshot's label was turned down, since a node of release 6 would drop it as it copies the snapshot.

**Cost.** If a node of release 6 gets the repeat of a request that a later one has carried out, it refuses the name as taken. Two takes still share an ID once in 65,536 such crashes.

**Test.** `TestARequestThatIsTakenAgainAfterItsHostsCrashLeavesOnlyTheLaterDisk` in the simulation.
