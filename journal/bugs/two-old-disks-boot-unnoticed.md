# A disk that lacked writes could boot unnoticed

**Found by** the review of cf2d4c0. The guarantees admitted it.

**How it showed.** With two of a desktop's disks lost or old, and the third lagging, a failover booted the best that was left and said nothing.

**Cause.** Q1 accepts all three replicas in any incarnation, which is right for one bad disk. Nothing recorded that a quorum had been of that kind.

**Fix.** Such a failover is recorded as `disk.doubted`, and `status` names the desktop for a day. The loss itself cannot be prevented.
After a power cut every replica is unlisted. That is only an event, `disk.trusted`, unless two copies are damaged, missing or below the floor.

**Cost.** Two machines that restart together raise the alarm even if their disks are sound, since nothing tells them from two that were put back.

**Status** open. The writes are still lost, and no fix is possible while a write is acknowledged on two disks: both copies are gone. Two old disks in a power cut of the whole site give the event and no alarm.

**Test.** `TestAFailoverSaysWhenItMayHaveLostWrites` in `internal/lab/sim`, and `TestWritesOutliveTwoDisksThatArePutBackWhileTheThirdLags`, which is expected to fail.
