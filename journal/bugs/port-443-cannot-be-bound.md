# The packaged daemon could not use the port that the manual advises

**Found by** a tester of release 6.

**Cause.** The unit runs the daemon as its own user, with no right to ports below 1024.

**Fix.** The unit gives it `CAP_NET_BIND_SERVICE`. The daemon takes that out of its ambient set, so that no desktop's process inherits it. Such a process could also not have been adopted by a daemon without it, after a return to 9656ac03. To lower `ip_unprivileged_port_start` would have opened those ports to every user of the machine.

**Test.** The package's test reads the unit. The tester's case binds the port with the unit's rights.

**Cost.** None.
