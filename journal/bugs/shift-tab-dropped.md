# Shift+Tab never reached the guest

**Found by** a tester of the clients.

**How it showed.** With a viewer that sends only symbols, the guest got Shift alone. Break was dropped too.

**Cause.** X11 calls those keys ISO_Left_Tab and Break, for which QEMU finds no key.

**Fix.** The relay sends Tab with Shift, and Pause.

**Cost.** None.

**Test.** `TestKeysThatAModifierRenamesReachTheGuest`.
