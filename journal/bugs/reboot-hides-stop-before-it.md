# A reboot hid the stop that came before it

**Found by** a tester of the core.

**How it showed.** A site was cut off, and its desktop stood still for 27 s. Its host was then power-cycled. The only record was a reboot of 2.4 s.

**Cause.** A stop is recorded only when the same process gets a lease again, and a reboot counts from its own fault.

**Fix.** Once a stop has lasted 2 s, the host leaves a note of it in the desktop's record, and renews that as the stop grows by 2 s or an eighth. The stop's own record ends the note. A host that finds the note of another daemon or epoch has it listed, as "at least" so long. That covers waits for other sites, for a review and for a write.

| Option | Why not |
|---|---|
| Note only the beginning, and list the wait up to the reboot | A daemon that dies just after the wait has ended would make it too long, and "at least" would be false |
| List the stop at once, and let later entries lengthen it | The history travels to sites of 7abad894, which would drop the mark of one that is open. Each lengthening would be an event |
| Have the ledger list the note as the epoch or the daemon changes | That is a hook in every command that does either. The next host sees both |

**Cost.** One entry at a time for all of a node's desktops: under a hundred for a week's stop. Nothing is noted until the site is in protocol version 6, or while it has no quorum, where the next daemon's date serves.
A cutover in doubt has no note, since the desktop may be running at its destination.

**Test.** `TestAWaitForOtherSitesIsListedThoughItEndsInAReboot` and `TestAWriteThatWaitsIsListedThoughItsHostDies`.
