# QEMU could reach the node's other desktops

**Found by** a reading of the manual's limits.

**How it showed.** From reading: a guest that escaped QEMU could connect to the sockets of other desktops' disks and screens, use the network, and signal the daemon.

**Cause.** It runs as the daemon's user, and Landlock confined only its files.

**Fix.** A seccomp filter refuses `connect`, every socket but a unix stream, signals to others, and changes to files' attributes. QEMU has no capabilities. Its folder is read-only but for new sockets, since a link there would lead its supervisor to another desktop's screen. It does not start without Landlock.

| Option | Why not |
|---|---|
| A user for each QEMU | The daemon has no privilege |
| A user namespace | Ubuntu and many containers refuse those |
| Landlock's rules for sockets | Only the newest kernels have them |

**Cost.** A second filter on QEMU's system calls, which was not timed. A kernel without Landlock runs no virtual machine.

**Scripts.** A `qemu` that is a script could at first make sockets anywhere, since scripts add monitors. Through such a one, an escaped guest could take a socket's path while the daemon restarts. It can now make them only in the guest's folder and in the script's own, which QEMU can read anyway, and which therefore holds nothing of the node's.
Allowing only the guest's folder was turned down: `tools/versus` and testers' scripts listen beside their wrappers, and no tighter rule protects a node whose keys lie there.

**Test.** `TestAConfinedProgramReachesNoOtherDesktop`, and `TestAProgramThatAScriptWrapsMakesNoSocketOutsideItsFolder`.
