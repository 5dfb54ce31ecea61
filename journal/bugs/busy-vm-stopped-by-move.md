# A move kept stopping a virtual machine whose disk was busy

**Found by** the review of cf2d4c0.

**How it showed.** A guest with about 900 large writes in flight was stopped 60 times in a minute, for up to 830 ms. The move neither arrived nor was refused, and no stall was listed.

**Cause.** A move has QEMU save its devices twice a second. QEMU's `stop` halts the processors first, and then passes every queued write, with its data, to the supervisor. Nothing bounded that queue, timed those stops, or gave up on them.

**Fix.** The supervisor counts QEMU's requests before any stop, and declines if they hold over about 192 MiB. It asks only while recent writes have been large, so other guests pay nothing.
A move opens no attempt until a save has been made, and is refused if none has fitted a freeze for 20 s. Saves take at most a tenth of the guest's time. One that passes 500 ms is recorded as a stall, and the second ends the move.
The second, and not the first, since a node that is paused during a save would otherwise cost a healthy move.

Shorter queues would bound the stop outright, but they change the guest's hardware, and an arriving QEMU has its disk before it knows which model it continues. Breaking the NBD connection fails the queue at once, with an error that the guest would see.

A new QEMU leaves its guest silent for 20 to 155 ms after it resumes. A cutover now keeps 100 ms free for that. [It is now in the reported freeze](vm-freeze-too-short.md) too.

**Cost.** A guest that keeps so much in flight cannot move. It could not before either, since its pause missed the deadline. The count uses two QMP commands that QEMU marks as unstable. A QEMU that lacks them is stopped as before, at most twice for long.

**Test.** `TestAGuestWithALongQueueOfLargeWritesIsNotStopped` in guest/qemu, and the two tests of policy/devices_test.go.
