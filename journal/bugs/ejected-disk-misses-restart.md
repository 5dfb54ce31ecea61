# A guest that ejected its disk and restarted at once never booted

**Found by** a tester of the fixes to clients.

**How it showed.** It was shown as running, and had not booted after 80 s.

**Cause.** Devices are put back once a second, and the firmware looks for a disk only once.

**Fix.** The machine is reset again if its disk is put back after a restart. A pause that falls in that very second does the same, and lets the machine run for the reset.

**Cost.** Such a boot takes up to a second longer, and such a pause three more calls of the monitor.

**Test.** `TestAGuestThatEjectsItsDiskAndRestartsAtOnceBoots` and `TestAGuestThatEjectsItsDiskAndRestartsJustBeforeAPauseBoots`.
