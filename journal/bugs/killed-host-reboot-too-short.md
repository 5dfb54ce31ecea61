# An outage of 15 s was recorded as a reboot of 41 ms

**Found by** a tester.

**How it showed.** A host's daemon and its desktop were killed together, with `run_dir` left as it was. The reboot counted only from the daemon's return.

**Cause.** The node kept its incarnation, so the reboot was dated when the new daemon found the process gone.

**Fix.** A daemon that inherits no process dates the reboot from its node's last lease, as [a new incarnation does](reboot-length-too-short.md).

**Cost.** A field in the entry, which counts from protocol version 3.

**Test.** `TestARebootsLengthCountsTheTimeWithoutAQuorum`.
