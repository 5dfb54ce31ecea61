# A virtual machine's reported freeze was too short

**Found by** the review of cf2d4c0.

**How it showed.** A guest's console was silent for 20 to 155 ms longer than the freeze that its move reported, and for up to 400 ms longer on busy cores.

**Cause.** The freeze ended when the daemon told the guest to resume. A new QEMU has translated none of the guest's code, and the guest does nothing that shows until it has.

**Fix.** The supervisor notes when the guest has got going, and the move's figures wait for that. The verdict does not.
It is when the guest first writes to its console. For a guest that does not, it is when QEMU translates at most 20 blocks in each of two 10 ms in which it had a core, or has worked for 160 ms.
A fixed allowance would be too short on busy cores. The count of blocks alone ended 0 to 250 ms after the guest's first line, since a guest that is running goes on meeting new code.

**Cost.** Reported freezes of virtual machines are higher, and err upwards for a guest that is busy and has a silent console. The count uses a QMP command that QEMU marks as unstable. Without it, and under KVM, the freeze ends when QEMU has resumed.
The audit sees only the control page, so it now lets a virtual machine report more than that shows, up to 500 ms.

**Test.** `TestAWarmUpEndsWithTheTranslating` and `TestAnArrivingGuestSaysWhenItHasGotGoing` in guest/qemu, and `TestAnImageHasItsEmulatorsWarmUp` in move/receive.
