# `connect` for Windows and macOS refused every address

**Found by** running it under Wine. It had only been compiled since loopback ports became private.

**Cause.** The check of a caller's user needs Linux's socket diagnostics, and elsewhere it refused to listen.

**Fix.** On those systems `local/owned` accepts, asks gopsutil which process has the other end, and compares that one's user with its own. Listening with no check would have let any user of a shared machine into the desktop.

**Cost.** A client that writes and closes before it has been checked is refused. On macOS each connection runs `lsof`.

**Test.** `TestOnlyTheListenersOwnUserGetsIn` runs the same code on Linux. `TestTheWindowsProgramConnectsThroughAMove`, which is not in CI, lets a Windows program in and keeps a Linux one out. Under Wine 8 UDP got no answer, so it went by TCP. No real Windows or Mac has run it.
