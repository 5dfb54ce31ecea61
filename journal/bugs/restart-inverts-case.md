# After a guest restarted itself, letters came in the wrong case

**Found by** reading how the [lock keys](../viewer-input.md#lock-keys) are followed.

**Cause.** Where Caps Lock has no light, as on Debian's text console, the relay knows it only by counting presses. A restart in place turned it off unseen, and the count stayed wrong until the desktop was stopped.

**Fix.** The supervisor's check each second notices QEMU's `RESET` event, and the locks then become what the lights show.

**The second fix.** A restart in the last second before a move was missed, since the next QEMU has had no such event. The supervisor now also looks once it has stopped the machine, which costs no call.

**Test.** `TestARestartInPlaceTurnsOffACapsLockThatHasNoLight` and `TestARestartJustBeforeAPauseTurnsOffALockThatHasNoLight`.
