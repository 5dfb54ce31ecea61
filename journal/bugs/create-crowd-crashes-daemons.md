# A crowd of creates used up the machine's threads

**Found by** the review of bd0bd81.

**How it showed.** northlake.toml creates 12,000 desktops at once. Under a limit of 22,000 threads its daemons crashed within a minute, after desktops had waited up to 12 s for their disks.

**Cause.** Every create was recorded at once, and three nodes then opened a replica for it, which takes several syncs. Each sync that waits takes a thread, and nothing bounded either number.
Only the boot was paced, and that comes last.

**Fix.** A create waits for its turn before it is recorded (`pace.Intake`). Calls to a disk are bounded where they enter the kernel (`vfs.Bounded`), apart for each kind of call and of store.
Reboots, removals of replicas and reads of layers have bounds too. [crowd-of-creates](../crowd-of-creates.md) has the reasons and the figures.

**Cost.** One node takes at most ten creates a second.

**Tests.** `TestACrowdOfCreatesOnlyQueues` in `internal/base/pace`, and `TestSyncsThatHangTakeFewThreadsAndHoldUpNoReadOrWrite` and `TestAFolderThatHangsHoldsUpNoOther` in `internal/base/vfs`.
