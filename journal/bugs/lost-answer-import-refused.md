# After one lost answer, `desktop import` reported as refused what it had done

**Found by** a tester.

**How it showed.** The answer to the removal of the import's temporary image was lost. The repeat was refused, and the command exited with 3 although the desktop ran.

**Cause.** That of [erase-repeat-refused](erase-repeat-refused.md).

**Fix.** The same: the repeat of a removal succeeds.

**Cost.** None.

**Test.** `TestARemovalRefusesALatePushAndItsOwnRepeatSucceeds` on real nodes.
