# A revoked user's input to a port ran long after the revocation

**Found by** a tester of the clients.

**How it showed.** A user wrote 200 shell commands to a port while QEMU hung, and the token was revoked. They all ran when QEMU went on, 10 s later.

**Cause.** The packets waited in the card's socket, and a dismissal cleared only the session's buffer.

**Fix.** When a client goes, the supervisor reads that socket from QEMU's end, and puts back all but that client's data.

**What is left.** Packets that QEMU has already put in the memory of a sleeping guest still arrive.

**Cost.** One descriptor for each guest.

**Test.** `TestWhatQEMUHasNotReadOfAClientGoesWithIt`.
