# A connection with input waiting was reset late after the guest's restart

**Found by** a tester of the clients.

**How it showed.** A user pressed a key while the guest restarted. The connection hung for 44 s after the guest's network was back, against the promised 15 s.

**Cause.** gVisor sends no keep-alive while data is unacknowledged, and its retries came up to two minutes apart.

**Fix.** Retries are at most 15 s apart. There are 64 in place of 15, so a connection lasts about as long through silence.

**Cost.** At most one more segment every 15 s for each connection whose guest is silent or does not read.

**Test.** `TestASilentGuestIsSentItsInputEvery15Seconds`, on a manual clock.
