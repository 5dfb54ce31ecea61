# A stopped desktop stayed on a node that could not store its layer

**Found by** a tester of the fixes to layers. 044f7a6 has it too.

**How it showed.** After a failover, the desktop could not be exported, served or moved, and its host's drain did not end.

**Cause.** Only a desktop that was to boot was yielded, and any node passed as fit for a stopped one.

**Fix.** A node is fit for a stopped desktop only if it can store the layers, and a host that cannot yields it to a replica that is in step (D6). That host may have served the disk, so its lease is waited out, as after a revocation.
To prefer such a node in the failover would not do, since the newest disk may be on the other.

**Cost.** A second failover, of about 2 s.

**Test.** `TestAStoppedDesktopLeavesAHostThatCannotStoreItsLayers`.
