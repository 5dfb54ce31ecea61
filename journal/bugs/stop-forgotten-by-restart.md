# A stop was never listed if its daemon ended in the next second

**Found by** a tester of the core, after a check of the promises had seen it once.

**How it showed.** Two of three voters stood still, and so did a desktop on the third, for 6 s. Its daemon was restarted, or its site lost power, just after it ran again. The stop was in neither `desktop show` nor `events`.

**Cause.** The daemon keeps the end of a lapse in memory for a second, to join it with the waits of writes that went with it.

**Fix.** A stop that has to wait in the daemon gets [a note](reboot-hides-stop-before-it.md) at once. The next daemon has that listed, unless the stop's own record has come.

**Cost.** One more entry after a node's lapse. A daemon that ends within that commit still forgets the stop, and so it does a desktop's second while the first waits for a slow ledger.

**Test.** `TestAStopIsListedThoughItsDaemonEndsJustAfter`.
