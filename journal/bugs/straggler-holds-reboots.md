# One hung guest held up other desktops' reboots, and was then killed

**Found by** a review of 044f7a6.

**How it showed.** One guest hung and another crashed while their daemon restarted. The crashed one was back after 35 s, against under 1 s. The hung one lost its memory.

**Cause.** The daemon did not know which desktop a silent guest was, so it rebooted none until that had answered. It ended the wait by killing it after `failover_after`.

**Fix.** The daemon reads the desktop's name from the environment of the silent process. Only that desktop waits, under an alarm, and its process is kept until it answers or the desktop no longer needs it, as after `desktop stop --force`.
A file in the guest's folder would be plainer, but guests of 044f7a6 have none, and an upgrade is a restart. The lab's shared stand-ins have no process of their own, and keep the old rule.

**Cost.** A guest that never wakes now waits for an operator, as it does with no restart. The daemon's start still waits 5 s for it, so the crashed desktop is back in 6 s.

**Test.** `TestACrashedDesktopRebootsWhileAnothersGuestHangs`, `TestADesktopWaitsForItsHungGuestUntilItIsStopped` and `TestAGuestThatHangsIsNamedAndIsKilledOnlyOnceItIsGivenUp`.
