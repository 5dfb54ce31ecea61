# A guest's process that hung as it started was waited for without limit

**Found by** a tester.

**How it showed.** A process was stopped before it had answered its daemon. A move to it copied for ever with no reason, a boot stayed `starting`, and a hung trial of QEMU kept every virtual machine from that node.

**Cause.** The only limit on a start ran inside the supervisor itself.

**Fix.** The daemon kills a process that has not answered within 60 s, or 75 s for a virtual machine. The start is then tried again like any that has failed.

**Cost.** None.

**Test.** `TestAGuestThatHangsAsItStartsIsGivenUp` in guest/process.
