# A viewer's input could hold up a guest's supervisor

**Found by** a tester, from reading.

**How it showed.** While QEMU read nothing, a few hundred events filled its socket, and the supervisor served no user until QEMU went on.

**Cause.** The write waited for room.

**Fix.** Input stays in the viewer's connection while that socket has over 32 KiB in use.

**Cost.** One system call for each event.

**Test.** `TestAServerThatReadsNothingHoldsUpNoTurn`.
