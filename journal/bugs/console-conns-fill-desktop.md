# Closed console connections filled a virtual machine

**Found by** a tester.

**How it showed.** After 255 connections to a quiet console had been opened and closed, the desktop took no connection of any kind.

**Cause.** A local client's close looks like a half-close, and `connect` learned more only from a failed write. A quiet console gave it nothing to write.

**Fix.** After a client has ended its data, `connect` looks every 5 s whether its socket is dead. A unix socket shows that at once, and TCP after about 75 s, by keep-alives. Having the console close after a quiet spell would have cut off a client that only waits for output.

**Cost.** None. Over 255 TCP connections within those 75 s still fill the desktop for that long.

**Test.** `TestAClientThatHasGoneIsToldFromOneThatWaitsForItsAnswer`.
