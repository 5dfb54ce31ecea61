# QEMU could read the node's keys

**Found by** the review of cf2d4c0.

**How it showed.** From reading: a guest that escaped QEMU ran as the daemon's user, which on a signer can read the cluster's key.

**Cause.** Nothing confined QEMU but its own seccomp filter.

**Fix.** QEMU is started through this program, which applies a Landlock ruleset and then becomes QEMU. Confining a thread of the supervisor was rejected, since QEMU would share its domain and could trace it. [Sockets](qemu-reaches-other-desktops.md) came later.

**Cost.** One more start of this program for each virtual machine, outside the freeze. It was not timed.

**Test.** `TestAConfinedProgramReadsOnlyItsOwnFolder`.
