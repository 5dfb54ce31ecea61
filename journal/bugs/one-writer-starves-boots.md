# One writer starved a node's boots

**Found by** the review of 044f7a6.

**How it showed.** Beside one desktop that kept writing, the last of 60 boots waited from 2 to 12 minutes.

**Cause.** A boot waits for calm up to a limit, which began only when it got the one turn. So the limits added up.

**Fix.** The limit counts from when the boot was asked for, or from when another last found calm if that is later. Counting from the request alone would stop pacing any crowd that takes over ten seconds, though waiting works there.

**Cost.** Beside a writer that never stops, boots go on at about five a second, and add to the disk's load.

**What the first fix broke.** A crowd whose own writes outlast one boot's limit was no longer paced, and on a virtual clock its writes waited 1,160 ms.
So a boot that has waited in vain notes how many writes were under way at once. Those behind it have their time in the queue counted only while there are no more than that.

**What failed.** Sparing only crowds that a writer had preceded depended on which began first. Starting the limit afresh at each worse wait let two or three boots slip in each time, and gave 880 ms.

**Tests.** `TestOneWritingDesktopDoesNotHoldACrowdOfBootsForMinutes` and `TestACrowdThatMakesWaitsWorseIsPacedPastOneBootsPatience`.
