# A late booking, stay-awake or sleep undid a later order

**Found by** a tester of release 6.

**How it showed.** A delayed `booking add` brought a cancelled booking back, `stay-awake --cancel` ended a later vigil, and `set --sleep-after` replaced a later one. A review found the same of `expect-reboot`, `snapshot take`, `desktop choose` and `site confirm`.

**Cause.** The switch that gave each order its aspect had a default, which left no mark. The last two carried no revision.

**Fix.** An order has a method that gives its guard, and the API takes no command without one.

**Cost.** Of two orders of one kind that cross, the second is refused.

**Test.** `TestNoLateOrderUndoesALaterOne`, `TestEveryCallIsGuardedAgainstArrivingLate`, `TestALateWordOnARestoreDoesNotReplaceALaterOne` and `TestAWordOnARestoreHoldsOnlyForTheSignThatItsSenderSaw`.
