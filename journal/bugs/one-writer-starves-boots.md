# One writer starved a node's boots

**Found by** the review of 044f7a6.

**How it showed.** Beside one desktop that kept writing, the last of 60 boots waited from 2 to 12 minutes.

**Cause.** A boot waits for calm up to a limit, which began only when it got the one turn. So the limits added up.

**Fix.** The limit counts from when the boot was asked for, or from when another last found calm if that is later. Counting from the request alone would stop pacing any crowd that takes over ten seconds, though waiting works there.

**Cost.** Beside a writer that never stops, boots go on at about five a second, and add to the disk's load.

**What is left.** The same happens to a crowd whose own writes outlast one boot's limit, which 044f7a6 went on pacing. On a virtual clock, more than three such desktops then wrote at once.
I tried sparing only crowds that a writer had preceded. That depended on which of the two began first, and gave [no fewer waits](../costs-of-version-5.md#the-rush-hour) on real nodes, so it was not kept.

**Test.** `TestOneWritingDesktopDoesNotHoldACrowdOfBootsForMinutes`.
