# A guest that ejected its disk and restarted at once never booted

**Found by** a tester of the fixes to clients.

**How it showed.** It was shown as running, and had not booted after 80 s.

**Cause.** Devices are put back once a second, and the firmware looks for a disk only once.

**Fix.** The machine is reset again if its disk is put back after a restart. A pause that falls in that very second puts the disk back with no reset, and the desktop must then be stopped and started.

**Cost.** Such a boot takes up to a second longer.

**Test.** `TestAGuestThatEjectsItsDiskAndRestartsAtOnceBoots`.
