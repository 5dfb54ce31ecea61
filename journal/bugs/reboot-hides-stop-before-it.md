# A reboot hid the stop that came before it

**Found by** a tester of the core.

**How it showed.** A site was cut off, and its desktop stood still for 27 s. Its host was then power-cycled. The only record was a reboot of 2.4 s.

**Cause.** A stop is recorded only when the same process gets a lease again, and a reboot counts from its own fault.

**Status** open.

**Tried.** The host told the ledger since when a process had waited, and the ledger listed that wait if the epoch ended. That passed the tester's script and the simulation's scripts. It adds a command and fields to the ledger, and was left out because no tester, real cluster's test or audit had run on it.

**Test.** `TestAWaitForOtherSitesIsListedThoughItEndsInAReboot`, which is expected to fail.
