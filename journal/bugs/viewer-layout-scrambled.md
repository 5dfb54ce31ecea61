# Keyboards that are not American typed the wrong characters

**Found by** a tester, with TigerVNC: "Grüße" arrived as "Gre".

**Cause.** The relay did not offer QEMU's extended key event, so viewers sent symbols, which QEMU looked up in its American table.

**Fix.** The relay offers positions, keeps modifiers by position, and finds the keys itself for a viewer that sends only symbols. Reading QEMU's server beside it showed more of the kind: QEMU kept Ctrl+Alt+digit for itself, AltGr was released at each pause, Shift was never faked, and nothing kept the lock keys in step. [viewer-input.md](../viewer-input.md) has the choices.

**Test.** `TestTigerVNCTypesAndPointsThroughMovesAndOutages`, its twin for noVNC, and vnc/keyboard_test.go.
