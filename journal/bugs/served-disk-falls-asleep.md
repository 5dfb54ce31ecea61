# A desktop fell asleep while its disk was served

**Found by** a tester of release 6.

**How it showed.** An idle client had a disk open through `disk serve`. The desktop moved, or its daemon restarted, and it then slept. The client's next write failed.

**Cause.** A host knows only of live connections. The old host kept an idle one open after the move, and the client dialled only for a request.

**Fix.** A host ends the connection with its epoch, and an idle client dials again within half a second. One that another client has replaced is told so, and waits for its next request, or the two would take turns for ever. If the desktop has slept by itself all the same, as while the client was cut off, the client's return wakes it.

**Cost.** An event `disk.open` at each move of a served desktop.

**Test.** `TestAnIdleDiskConnectsAgainUnlessAnotherHasTakenItsPlace` and `TestAClientThatComesBackToItsDiskWakesADesktopThatWasOrderedToSleep`.
