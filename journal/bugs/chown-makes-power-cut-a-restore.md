# After a change of owner, a clean power cut passed for a restore

**Found by** a tester.

**How it showed.** While the daemons ran, their data folders got a `chown -R`, or were read by `tar --atime-preserve`. At the next power cut, however much later, an only site revoked every token and said that desktops may lack writes.

**Cause.** An [imprint](../marks.md) takes any later time of change for a restore in place, and was renewed only when a daemon opened the replica.

**Fix.** The daemon's round of checks, 16 replicas a second, renews the imprint of a replica that is open and sound, if it is still the same file.

**Cost.** One small read for each replica in that round.

**What was left, and its fix.** The same change while the daemon is stopped, or in its last round, leaves just what `cp -a` onto the old files leaves, so ignoring it would hide real restores. It is still a sign, but [costs nothing for good](../without-proof.md): tokens are only suspended, and `site confirm --not-restored` brings them back and ends the alarm about lost writes.

**Test.** `TestAChangeOfOwnerDoesNotMakeALaterPowerCutPassForARestore` and `TestAnOnlySiteLetsNobodyInAfterASignOfARestoreUntilAnOperatorSaysWhichItWas`. The second replaces a test that asked the imprint itself to tell the two apart.
