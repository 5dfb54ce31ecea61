# A user who changed gateway during a move waited for a search

**Found by** [repeating the audit](../withheld-cores.md#repeating-cis-audit) with a fifth of the cores' time withheld. A reply took 652 ms around a freeze of 183, where the user's two other connections took 244 and 326. An earlier run had 641 ms around a freeze of 144, with a change of gateway too.

**Cause,** by the order of the notices and by reading. The client changed to the old host's gateway just as the desktop left it, and closed its old channel. The desktop's first words from its new host went by that old channel, and were lost.
The new gateway still sent to the old host. It looks for a desktop only after three packets and 150 ms of silence.

**Fix.** A client still listens on a sound UDP channel that it has left, until its next change. A timer of a second did the same, but its test would have depended on the clock.

**Gain.** The test shows the mechanism. The audit met this too rarely to measure: it ran once with the fix, and passed.

**Cost.** One idle socket for each client. What the client sends may still wait for that search, which now does not add to the freeze's own wait. A WebSocket is closed at once, as before.

**Test.** `TestAClientThatTurnsToTheOldHostDuringAMoveHearsTheDesktopByItsFormerGateway`.
