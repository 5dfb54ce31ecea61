# A core dump held the user's memory

**Found by** a review of 7abad894, which dumped a QEMU under the kernel's rules. A guest of 512 MiB gave 1,005 MiB, with a note that was only in its RAM.

**Cause.** Nothing limited dumps. The same held for a stand-in, a supervisor, the daemon, which maps every guest's memory, and the commands that carry a disk or a screen.

**Fix.** Every command begins by setting its core limit to one byte and its `coredump_filter` to nothing. Both pass to children and through `exec`, and so to QEMU.

| Option | Against it |
|---|---|
| QEMU's `dump-guest-core=off`, or `MADV_DONTDUMP` | Buffers and heaps hold the same data |
| `LimitCORE=0` in the unit | Only under systemd, and the kernel ignores zero when dumps go to a program. It takes one as a refusal |
| `PR_SET_DUMPABLE` | `exec` undoes it, and it would shut the supervisor out of QEMU's page map |

**Cost.** A crash leaves a Go traceback, or QEMU's last words, and no dump. A process that 7abad894 started keeps its limits until its desktop moves or boots.

**Test.** `TestNoCommandOrChildOfOneDumpsItsMemory`.
