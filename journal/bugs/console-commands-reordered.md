# Commands that were sent one after another ran in random order

**Found by** a tester of the clients.

**How it showed.** A script sent twelve commands to a console during a second's outage, each on a connection that it closed before the next. They ran as 7 2 9 10 12 11 1 4 8 5 6 3.

**Cause.** Each connection had a goroutine that waited for its own dial. The answers came together, and the goroutines raced.

**Fix.** Connections to a service take turns in the order of accepting. One whose client has ended its data keeps the turn until the session has that, or for 2 s.

**Cost.** See [turns-fill-desktops-connections](turns-fill-desktops-connections.md), which a first form of this fix caused.

**Test.** `TestClosedClientsInputKeepsItsOrderWhicheverDialIsAnsweredFirst`.
