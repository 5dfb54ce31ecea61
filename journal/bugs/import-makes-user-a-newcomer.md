# `desktop import` took its user for a newcomer, and said nothing

**Found by** a tester of the operator's tools.

**How it showed.** A user's token did not open their imported disk. `bulk-create` did the same. An import that was interrupted late left a desktop with no user.

**Cause.** Only `desktop create` had `--same-user` and printed the notice. A creation and its assignment are two entries, and the call could end between them.

**Fix.** All three have the flag and the notice. A creation that has reached the ledger goes on for 20 s after its caller has gone.

**Cost.** None. A daemon that dies between the entries still leaves the desktop to `desktop assign`.

**Test.** `TestADesktopGetsItsUserThoughItsCreatorHangsUp` and `TestAnImportOrASheetSaysWhomItTakesForANewcomer`.
