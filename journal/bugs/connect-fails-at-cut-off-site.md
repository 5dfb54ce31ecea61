# `connect` gave up when the nearest site was cut off

**Found by** a tester.

**How it showed.** It exited with 1 after five seconds, although the user could reach the desktop's own site.

**Cause.** It tried only the first site that answered a probe.

**Fix.** If that site neither admits nor refuses it, it enters at the desktop's own. If that fails too, it exits with 4.

**Cost.** None.

**Test.** `TestConnectAndItsNearestSite`.
