# A sheet was half carried out, and reported as refused

**Found by** a tester.

**How it showed.** A row named a site that was still forming. The dry run passed, both desktops were created, and the exit code was 3, which says that nothing has changed.

**Cause.** The check took every site that `status` lists, and did not look at drains. The first failed row's error chose the exit code.

**Fix.** The check leaves forming sites out, and refuses a drained home for a new desktop. A refusal after the work has begun exits with 1.

**Cost.** None.

**Test.** `TestASheetIsRefusedOnlyIfNothingHasChanged` and `TestASheetIsRefusedIfANewDesktopsHomeIsDrained`.
