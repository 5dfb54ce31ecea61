# `desktop assign` handed over the last user's memory

**Found by** a tester of 044f7a6.

**How it showed.** The new user of a running desktop read what the old one had only in memory.

**Cause.** The guest was left running.

**Fix.** The order is refused unless the desktop is stopped, or `--keep-memory` is given. The ledger remembers the last user, so a step through nobody, or a namesake, is refused too. It checks as it applies the order, so no start slips in between.

**Rejected.** Rebooting it. A slip would then cost a user their unsaved work.

**Cost.** A desktop that has been started again since it lost its user is refused too, though its memory is clean.

**Test.** `TestOnlyItsLastUserIsGivenARunningDesktop` and two steps of `TestUsersAndTheirTokens`.
