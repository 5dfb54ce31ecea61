# A guest that reset without end was shown as running

**Found by** a tester, at 7abad894.

**How it showed.** Twenty guests with too little memory for their kernel each used a whole core for six minutes. All were `running` and ready, with no alarm or event.

**Cause.** The supervisor saw each reset, and told only the screen's relay.

**Fix.** Five restarts, each within two minutes of the last, are reported as the guest's trouble, like a hung QEMU. That allows for a kernel that panics late in its boot, and leaves out an update's three. The report ends once the guest has stayed up for two of the loop's turns, and at least 15 s. The guest is left running, since it may get out of the loop.

**What is left.** The count starts again after a move. A guest that hangs in its firmware, or after a panic, is told from an idle one only if it has used its network.

**Tests.** `TestAGuestThatResetsWithoutEndIsReported` and `TestALoopOfRestartsLastsUntilTheGuestStaysUp`.
