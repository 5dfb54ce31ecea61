# `desktop import` took its user for a newcomer, and said nothing

**Found by** a tester of the operator's tools.

**How it showed.** A user's token did not open their imported disk. `bulk-create` did the same. An import that was interrupted late left a desktop with no user.

**Cause.** Only `desktop create` had `--same-user` and printed the notice. A creation and its assignment are two entries, and the call could end between them.

**Fix.** All three have the flag and the notice. A creation that has reached the ledger goes on for 20 s after its caller has gone. It carries the assignment, so the entry that makes the desktop gives it its user, even if the daemon dies. The second entry adds what has changed meanwhile.

**Cost.** A creation asks every site about its user twice, and so waits twice for one that is silent.

**Test.** `TestADesktopGetsItsUserThoughItsCreatorHangsUp`, `TestADesktopHasItsUserFromItsFirstEntry` and `TestAnImportOrASheetSaysWhomItTakesForANewcomer`.
