# A desktop that had never left work was not expected home

**Found by** printing each standby's bid in month-day.toml. A third of those that had gone ahead were worth nothing.

**Cause.** `at(home).Chance, at(work).Chance = 1, 1` wrote the first chance to a slice that the second call had replaced. With no trips to learn from, home kept a chance of zero, and its standby was refreshed only on an idle link.

**Fix.** Two statements. month-day.toml went from 83.7% to 87.9% in the simulator, on seeds 101 to 108.

**Test.** `TestADesktopThatWasMadeAtWorkIsExpectedHome`.
