# A move clears the segment selectors of the last x87 instruction

This bug is open.

**Found by** comparing a guest's state across a move, for [move-clears-float-flags](move-clears-float-flags.md).

**How it shows.** FNSTENV gives zero for the code selector of the last x87 instruction, until the next one. Its offset, and all registers and flags, are kept. No result of arithmetic depends on it, but a handler of x87 exceptions in a segmented program could read it.

**Cause.** QEMU 7.2's stream has fields for that instruction's opcode and its two offsets, and none for its two selectors.

**Tried.** Showing the registers before the save changes nothing. Editing the stream, as is done for the clocks, has no field to edit. A fix takes a change to QEMU.

**Test.** The last part of `TestAGuestFindsItsProcessorsAndDevicesAsItLeftThem`.
