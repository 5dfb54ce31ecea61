# A desktop that was deleted while its source was in doubt had no checkpoint

**Found by** a tester of the operator's tools, at 77613513.

**How it showed.** A desktop moved from a to b while a was cut off, and was deleted and restored at b. Then b was lost. The desktop could be neither resumed nor recovered at a, which had its disk.

**Cause.** The deletion showed that it had moved on, so it left for a site that was lost already. Its standby was orphaned by that same entry, and an orphaned standby took no checkpoint.

**Fix.** A replica of an orphaned standby takes a checkpoint if it has none, until a recovery is recorded. It has the pause's from [the ledger](source-crash-leaves-no-checkpoint.md).

**Cost.** None.

**Test.** `TestADesktopThatWasDeletedWhileItsSourceWasInDoubtIsRecoveredAsDeleted`.
