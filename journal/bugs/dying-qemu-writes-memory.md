# A guest's memory differed after a retry inside its site

**Found by** CI, once, in `TestALinuxGuestArrivesAfterAnAttemptWhoseReadyWasLate`. The assertion was then taken out.

**How it showed.** After a failed attempt, the destination kills the process that has loaded the devices, and pours its memory into a new one. That memory no longer had its hash, so all of it was sent again. No guest ran on it.

**Cause.** We had blamed the loading of the devices. With the differing pages logged, one of twelve retries had one, and it was the ring of the virtio serial device's control queue. It held two messages that the guest had not read, one for each port.
When a supervisor is killed, its sockets can close just before QEMU gets its signal. QEMU then tells even a stopped guest that both ports have lost their host.

**Fix.** QEMU is given the supervisor's ends of those two sockets as well, so it sees no hang-up. The backstop could not hold them, since it ends when its own input does. A departed guest's leftover memory could change in the same way, but is hashed again before it is used.

**Cost.** Two descriptors for each guest.

**Test.** `TestTheEndOfASupervisorChangesNoMemory` lets QEMU outlive its supervisor, and fails each time without the fix. The assertion is back.
