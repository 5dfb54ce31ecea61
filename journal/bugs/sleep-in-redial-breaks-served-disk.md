# A sleep that was ordered between two connections cut off the client of a served disk

**Found by** a tester of release 7.

**How it showed.** `desktop sleep` just after a move or a daemon's restart was accepted, and `disk serve` ended with "is asleep".

**Cause.** A host knows only of live connections, and an idle client dials again within half a second. Its return woke the desktop only if nobody had ordered the sleep.

**Fix.** Its return wakes the desktop whoever put it to sleep, as any other connection does. Refusing a sleep for some seconds after each move would not have covered a client that is cut off for longer.

**Cost.** Such an order may succeed, and the desktop wake at once.

**Test.** `TestAClientThatComesBackToItsDiskWakesADesktopThatWasOrderedToSleep` on real nodes.
