# A viewer that typed and closed lost its last keys if QEMU was late

**Found by** a tester.

**How it showed.** A viewer sent three keys and closed while QEMU stood still for 0.3 s. None arrived, and nobody was told.

**Cause.** The relay closed its socket to QEMU as soon as it had written the last key, and QEMU drops what it has not read when a client hangs up. A change of pixel format closed the socket in the same way.

**Fix.** A socket that no viewer needs stays open until QEMU has read it all. A move waits for those sockets as it does for the others.

**Cost.** The keys in such a socket, about 40 at most, arrive even if their token ends meanwhile.

**Test.** `TestAServerThatIsLateIsNotHungUpOnBeforeItHasReadTheLastKeys`.
