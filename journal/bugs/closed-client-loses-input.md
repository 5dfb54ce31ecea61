# The end of what a client wrote before it closed was dropped

**Found by** a tester. The fix of [console-conns-fill-desktop](console-conns-fill-desktop.md) made it common.

**How it showed.** Of 400,000 bytes that `socat` wrote to a console, the guest got about 240,000, and nobody was told.

**Cause.** At a close, the desktop gave the service only what it could take in that instant. A serial port takes about 40 KB a second, and a screen 100 keys. `connect` also gave up on a client's unread input as soon as an answer failed to reach it.

**Fix.** A connection to a console or a screen now outlasts its client, and its session too, until the input has been taken. `connect` reads a client that has gone to its end.

**Cost.** Input that the guest never reads keeps a place for five minutes, which [others can share](closed-viewers-fill-desktop.md). One more byte of a connection's padding is in use, and a supervisor of the release before keeps such a connection until its session ends.

**Test.** `TestASlowServiceGetsAllThatWasWrittenBeforeAClose`, `TestInputThatNobodyTakesKeepsNoPlaceForEver` and `TestAllThatAClientWroteArrivesThoughItsAnswerCannot`.
