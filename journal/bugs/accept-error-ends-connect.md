# One failure to accept ended `connect`

**Found by** a tester, from reading.

**How it showed.** Running out of descriptors reset every open connection, and ended the command.

**Cause.** Every error of `Accept` was taken for the listener's end.

**Fix.** It says so once, and tries again every 20 ms. [Other listeners](accept-error-ends-daemon.md) had the same bug.

**Cost.** None.

**Test.** `TestAShortageOfDescriptorsIsToldOnceAndOutlasted`.
