# A desktop boots by itself from two restored disks

**Found by** an outside check of the promises at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** One node is off while a write is acknowledged, and the other two are put back. The desktop boots without the write, under an alarm.

**Cause.** A failover that is `Doubtful` only records that.

**The fix to try.** Hold it for `site recover`. Two sound machines that restart together are `Doubtful` too, so that changes claim C5, and the model and the simulation must change first.

**Test.** `TestADesktopWithTwoRestoredDisksWaitsForAnOperator`.
