# A host whose disk filled rebooted its desktops in mid-drain

**Found by** the review of cf2d4c0.

**How it showed.** 30 s after its disk filled, a host gave up the 9 or 10 of its 12 desktops that the drain had yet to move.

**Cause.** Each desktop timed its own wait, whatever the drain was doing.

**Fix.** A host does not resign while it is drained and, within `failover_after`, a desktop has left or a move has had less left to send than ever. Bytes sent would not do, since a move that never converges sends them for ever. A drain's third try of a desktop counts for nothing.

A sibling: other hosts' writes filled the last of the disk, the node was marked down for it, and a node that is down is not drained. A node that has only run out of room now stays up until it hosts nothing.

A tester found [another](full-host-drain-never-pauses.md).

**Cost.** Writes wait for as long as the drain takes to reach their desktop.

**Test.** `TestAHostWaitsForItsDrainOnlyWhileThatMakesProgress` and `TestAHostThatIsTooFullForOthersWritesStaysUpToBeDrained` in `internal/lab/sim`.
