# A guest that had just moved dropped ten keys

**Found by** typing into Xfce through 20 moves, on a machine at a load of 76.

**How it showed.** "Line 18: the Quick fox, 18441!" arrived as "Line 18:  18441!", and X logged `SYN_DROPPED`. A second reader of the guest's input device missed nearly the same keys, in a hole of 563 ms.

**Cause.** Linux keeps 64 events for each reader of a keyboard, which is ten keys. An emulated guest that has just arrived takes interrupts long before its programs run. So it emptied the keyboard, [as the relay waits for](slow-guest-loses-keys.md), and got what had piled up at up to 50 keys a second.

**Fix.** For 2 s after an arrival under emulation, a new key goes down at most every 125 ms. Releases, modifiers and a held key's repeats do not wait. Nothing outside the guest can see that queue, so this goes by time.

**Cost.** Someone who types over eight keys a second sees them lag for those 2 s.

**What is left.** A guest whose programs stand still for over 1.3 s after a move can still lose keys. So can one that stalls for 200 ms while it is given an outage's typing.

**Test.** vnc/cold_test.go holds the pace. It does not show the loss, which was seen once, in one run of 20 moves, and not in the two runs after the fix.
