# The audit took its own late looks for freezes and for two owners

**Found by** a tester.

**How it showed.** On a starved machine it reported a stop of 1.1 s in which the desktop had answered six requests, and standbys that "worked" while their last pages were being filled.

**Cause.** The two rules that go by a process's work assumed a look every 25 ms. Looks were up to half a second apart.

**Fix.** The watcher records each time that two looks are over 75 ms apart. Those two rules leave such times out, and keep their limits. The report counts them.

**Cost.** In such a time only the control pages, the counter and the users' waits judge freezes and ownership.

**Test.** Five rows in the table of `tools/audit/check/check_test.go`.
