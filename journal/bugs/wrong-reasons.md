# Two reasons named the wrong cause

**Found by** the fixes of two other bugs.

**How it showed.** A hung stand-in's move was refused because its destination "was not ready". The alarm of wrong memory advised a stop and a start that had been done.

**Cause.** The deadline of a pause had one wording. The alarm counted only reboots.

**Fix.** The source gives its guest's trouble if that never stopped. The alarm also goes by the epoch in which the memory began.

**Cost.** None.

**Test.** `TestAHungDesktopsMoveBlamesItsGuest` and `TestAnAlarmSaysThatWrongMemoryIsGoneOnlyAfterAReboot`.
