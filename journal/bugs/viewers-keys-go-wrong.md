# A viewer's Shift was lost, and its keys were mixed with the next viewer's

**Found by** a tester. The fix of [closed-viewer-loses-last-keys](closed-viewer-loses-last-keys.md) caused the first case.

**How it showed.** A modifier that was held was released when the viewer changed its pixel format, or when another viewer left.
And when one viewer typed a line and closed, and the next pressed Enter, the guest got Enter after the first letter.

**Cause.** QEMU lifts all keys when any of its clients hangs up, and the relay pressed modifiers only as it opened a socket. Each viewer's keys were paced on their own.

**Fix.** While a socket to QEMU is being closed, other input waits until QEMU has closed its end too, and modifiers are then pressed again.
Viewers hold tickets as [a console's connections](console-pastes-interleave.md) do, and one that has ended holds up later ones.

**Cost.** Input waits a few milliseconds at each such change. A viewer that moves its mouse waits, with its screen, until the keys of one that has closed are typed, at 100 events a second.

**Test.** `TestAModifierOutlastsAChangeOfFeed` and `TestAViewerThatHasEndedGoesFirstAndLiftsNoOthersModifier`.
