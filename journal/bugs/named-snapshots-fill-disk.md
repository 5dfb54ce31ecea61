# Named snapshots could fill a disk

**Found by** reading. No shortage drops a named snapshot, and one costs nothing until its blocks are replaced. So a node with room took any number, and writes waited once the guests had gone on working.

**Fix.** A host refuses one if the snapshots that it may not drop could grow to over half of its file system. Each counts as its desktop's overlay, but a desktop's together count as no more than they take now and one overlay.

| Turned down | Why |
|---|---|
| Compare with the free space | The schedule fills a small disk to its margin by design, and then no named snapshot could be taken |
| Count what they take now | That is nothing when they are taken |
| Drop the oldest | It may be the only copy of somebody's work |

**Left.** It is an estimate at the host. A peer with a smaller disk, or an overlay that was trimmed after its snapshots, can still need more. An operator's rollback is never refused for it.

**Test.** `TestNamedSnapshotsAreRefusedBeforeTheyCouldFillADisk`.
