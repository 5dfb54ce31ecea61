# A rollback left a running desktop stopped

**Found by** a tester of release 6.

**How it showed.** On a full site with one node drained, a rollback exited with 0 and the desktop stayed off. Its user was told that an operator had stopped it.

**Cause.** The rollback stopped the desktop, which gave up its memory. It was then started as a newcomer, and the refusal was dropped.

**Fix.** A desktop that will boot again is in [a phase of its own](../phases.md), which keeps its memory. It is started as a sleeper is woken.

**Cost.** Its memory is not free during the rollback. It holds once the site is in protocol version 7.

**Test.** `TestEveryPhaseMeetsEveryOrderAndEveryTrouble`.
