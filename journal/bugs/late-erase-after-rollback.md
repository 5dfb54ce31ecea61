# A late deletion erased a desktop that had been rolled back since

**Found by** a tester of release 6.

**How it showed.** `desktop delete --keep 0` exited with 4. The operator rolled the desktop back, the old call arrived, and the running desktop was erased with its snapshots. A late `stop` stopped it too.

**Cause.** A deletion depended on a list of seven aspects, to which the disk had not been added. Snapshots, bookings and sleep left no mark at all.

**Fix.** A deletion depends on every aspect but three, and [every order names its own](../late-orders.md#release-7-an-order-with-no-guard-does-not-compile).

**Cost.** A deletion that crosses with one of its user's orders is refused, and must be repeated. The new marks are kept once the site is in protocol version 7. Until then an upgraded host goes by the old ones, which cover a rollback.

**Test.** `TestNoLateOrderUndoesALaterOne` and `TestAnOrderOnSnapshotsCallsOffWhatWouldUndoIt`.
