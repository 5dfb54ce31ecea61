# A stop was never listed if its daemon ended in the next second

**Found by** a tester of the core, after a check of the promises had seen it once.

**How it showed.** Two of three voters stood still, and so did a desktop on the third, for 6 s. Its daemon was restarted, or its site lost power, just after it ran again. The stop was in neither `desktop show` nor `events`.

**Cause.** The daemon keeps the end of a lapse in memory for a second, to join it with the waits of writes that went with it.

**Status** open.

**Tried.** The host noted the stall in the ledger at once, which listed the note if the node began another daemon first. That passed the tester's script and the simulation's scripts. It adds a command and fields to the ledger, and was left out because no tester, real cluster's test or audit had run on it.

**Test.** `TestAStopIsListedThoughItsDaemonEndsJustAfter`, which is expected to fail.
