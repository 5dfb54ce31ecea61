# On crowded cores, a virtual machine's move said that a node which was up "does not answer"

**Found by** [the check of the promises](../promise-check.md#time), at a load of about 200.

**Cause.** After a failed attempt the receiver starts a new emulator, and said `Working` every 1.5 s meanwhile. The sender expected that frame only before a welcome. It put the first into a queue of one that nobody was reading, and its reader then blocked on the second.
So a start of over 3 s lost the session however well it ended, and only virtual machines restart anything. This was found by reading and shown with a scripted receiver. The overloaded run was not repeated.
The first guess, that `Working` was not sent for other slow steps, was true too.

**Fix.** The sender takes `Working` at any time, and waits afresh. The receiver says it during any step, for up to a minute, but not while it waits for its disk, so that one which hangs is still left after 6 s.
A sender of protocol version 3 is told only before a welcome.

**Test.** `TestAReceiverThatIsWorkingOnAStepIsWaitedFor` and `TestASenderHearsOfSlowWorkUntilThatSeemsToHang`.
