# `node reload` by hand took the daemon out of its systemd unit

**Found by** the last check of release 6, and reproduced by a tester under a real systemd.

**How it showed.** The command exited with 0. The unit then restarted every second in vain, and `systemctl stop` left the daemon running.

**Cause.** The command told systemd of the successor only if it had `NOTIFY_SOCKET` itself, and never asked whether the running daemon had one.

**Fix.** The successor reads the running daemon's environment, and refuses if that has a `NOTIFY_SOCKET` which differs from its own.

**Test.** `TestADaemonOfSystemdsIsReloadedOnlyBySystemd`.

**Cost.** None.
