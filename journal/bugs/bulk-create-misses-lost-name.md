# `bulk-create` half did a sheet that named a lost desktop

**Found by** a tester of 044f7a6.

**How it showed.** The dry run passed. The real run created the other rows, and failed on that one.

**Cause.** The plan did not list lost desktops.

**Fix.** It does, and refuses a row whose name is kept for a recovery.

**Cost.** One more call.

**Test.** `TestASheetCannotTakeTheNameOfADesktopThatMayBeRecovered`.
