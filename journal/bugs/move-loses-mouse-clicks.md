# A move lost mouse clicks

**Found by** a tester.

**How it showed.** Of 200 clicks during 29 moves over 80 ms, the guest saw 184.

**Cause.** The events that had waited through a freeze went to QEMU all at once. The mouse's queue holds four, and while it is full a press and its release cancel out. Only keys were spaced.

**Fix.** Mouse events are spaced by 5 ms, and by 50 ms for the first 300 ms at a new QEMU, whose guest is slow at first. Motion that is behind is merged, and a change of buttons never is. The same run then lost none.

**Cost.** The pointer is coarser for 300 ms after a move. The spacing goes by time, so a guest that takes no input for longer can still miss a click.

**Test.** `TestABurstOfClicksIsSpacedAndOnlyMotionIsLeftOut`.
