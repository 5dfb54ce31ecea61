# A process that hung as it booted left its desktop starting for ever

**Found by** a tester of the fix for [straggler-holds-reboots](straggler-holds-reboots.md), which caused it.

**How it showed.** A new process hung, and its daemon restarted. The desktop stayed `starting`, with no alarm.

**Cause.** The daemon kept the silent process for its memory, though the desktop had not started.

**Fix.** Only a desktop that has started or is arriving keeps a silent process. Any other's is killed after `failover_after`.

**Cost.** None.

**Test.** `TestAGuestThatHangsBeforeItsDesktopHasRunIsGivenUp`.
