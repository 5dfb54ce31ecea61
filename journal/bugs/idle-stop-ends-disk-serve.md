# A stop that did nothing ended `disk serve` later

**Found by** a tester.

**How it showed.** `desktop stop` of a stopped desktop made its `disk serve` fail at the next move or restart of a daemon. The fix of [disk-serve-outlives-start](disk-serve-outlives-start.md) had brought this in.

**Cause.** An order leaves its mark even if it finds nothing to do, so as to call off others. The disk's check took any mark for a start.

**Fix.** A mark also says which was the last order that had an effect, and the check goes by that. A `desktop restore` of a desktop that is not deleted had the same fault.

**Cost.** A few bytes in a record. A site that is still in protocol version 2 drops them, and errs on the side of ending `disk serve`.

**Test.** `TestAnOrderThatFindsNothingToDoLeavesAnOpenDiskAlone`.
