# `bulk-create` gave a leaver's desktop to a newcomer

**Found by** a tester of 044f7a6.

**How it showed.** A sheet named a desktop that had no user and no commute. The command said "updated", and the row's user had the leaver's running desktop.

**Cause.** Any such desktop was taken for one that an interrupted run had left.

**Fix.** The ledger notes whom a desktop was created for, until it is first assigned, and a sheet completes only such a desktop. Each description now has its desktop's revision. So the later orders of `bulk-create`, `token issue`, `token bulk-issue` and `user remove` go to the desktop that was listed, and not to whichever has its name by then. A `desktop create` that finds a namesake as it waits for its boot fails.

**Cost.** A desktop that was made with no user needs `desktop assign` before a sheet can name one. So does one that was left half made in protocol version 4.

**Test.** `TestASheetGivesAUserOnlyADesktopThatWasCreatedForThem` and `TestADesktopIsIntendedForItsUserUntilItIsFirstAssigned`.
