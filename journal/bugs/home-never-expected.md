# A desktop that had never left work was not expected home

**Found by** printing each standby's bid in a simulated day of the [work that was set aside](../set-aside-work.md).

**Cause.** `at(home).Chance, at(work).Chance = 1, 1` wrote the first chance to a slice that the second call had replaced. With no trips to learn from, home kept a chance of zero, and its standby was refreshed only on an idle link.

**Fix.** Two statements, which cost nothing.

**Test.** `TestADesktopThatWasMadeAtWorkIsExpectedHome`.
