# A dry run misled about a desktop that was not running

**Found by** comparing dry runs with moves under faults.

**How it showed.** With the host down, the dry run took 20 s and ended with code 4 and "is not running on" a node that had never run it, while the move itself arrived. For a hung process it promised a freeze of 11 ms, and the move was refused after 20 pauses.

**Cause.** Any node answers for a desktop whose host is down, and that node tried to read it. A hung process's memory reads well, and never changes.

**Fix.** The dry run looks at the record first. It says that the move would wait for the host or its replacement, with no figures, or that a guest which does not answer cannot be paused.

**Test.** `TestADryRunSaysWhatKeepsADesktopFromRunning`.
