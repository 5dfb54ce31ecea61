# One failure to accept ended `disk serve`, a daemon or a guest

**Found by** a tester, from reading. The fix of [accept-error-ends-connect](accept-error-ends-connect.md) had missed its siblings.

**How it showed.** `disk serve` exited when a client came while it had no descriptor to spare. So did a daemon when a guest dialled for its disk, and a guest's own process when a new daemon dialled it.

**Cause.** Each took any error of `Accept` for the listener's end.

**Fix.** They all wait and try again, in `accept.Next`. Go's HTTP server does so itself.

**Cost.** None.

**Test.** `TestDiskServeOutlastsAShortageOfDescriptors` and `TestAShortageOfDescriptorsDoesNotEndTheDaemon`. The guest's listener has no test of its own.
