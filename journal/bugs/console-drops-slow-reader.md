# A console's reader that fell 1 MiB behind was disconnected

**Found by** the review of cf2d4c0.

**How it showed.** A connection to a virtual machine's console ended, with no reboot, if the guest printed 1 MiB more than the reader and its buffers had taken. It ended as if it were whole.

**Cause.** The guest never waits for a reader, and the output that moves with it is a ring of 1 MiB.

**Fix.** The output now waits at the client, which gives a console 128 MiB of credit and takes memory only for what is unread. An overflow is a reset, and `connect` says why.

**Status** a limit, in docs/guarantees.md, if the guest prints 1 MiB more than the network can bring, as during an outage, and for a reader that leaves 128 MiB unread. A guest can print without end, so any buffer must at last drop output, drop the reader or stop the guest. A gap is a wrong answer. Holding the serial port up lets one sleeping laptop stall the machine and every other reader, and it does not even save the bytes: Linux's kernel waits only briefly for a busy port before it writes over it, which would be a gap that nobody is told of. The reset is the one outcome that is neither.

**Cost.** Up to 128 MiB of unread output in `connect` for each connection to a console.

**Test.** `TestAConsolesReaderThatFallsBehind` checks a reader that stands still and the reset.
