# A desktop whose disk was grown on a hung host ran nowhere

**How it showed.** The host's disk hung, and its desktop was stopped, given a larger disk and started. It stayed `starting`, with no alarm.

**Cause.** The replica is closed to be opened at its new size, and the closing waited for the disk. A node forgot any desktop of which it had neither a process nor an open replica, and with it the time for which it had waited.
The rule that gives up a boot on a hung disk was there, and never got to run. The same held for a host whose damaged replica was being removed.

**Wrong guess.** That a closed replica did not count as a failing disk. `bootHangs` already counted it.

**Fix.** A node keeps every desktop that it hosts.

**Test.** `TestADesktopWhoseDiskIsGrownOnAHungHostBootsElsewhere`, which failed at every seed.
