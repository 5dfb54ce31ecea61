# One hung guest holds up other desktops' reboots, and is then killed

This is open.

**Found by** a review of 044f7a6.

**How it shows.** One guest hangs and another crashes while their daemon restarts. The crashed one is back after 35 s, against under 1 s. The hung one loses its memory.

**Cause.** The daemon does not know which desktop a silent guest is, so it reboots none until that has answered. It ends the wait by killing it after `failover_after`.

**What a fix needs.** None has been tried. A guest's folder must name its desktop, so that only that one waits, and its process can be kept.

**Test.** `TestACrashedDesktopRebootsWhileAnothersGuestHangs` and `TestAGuestThatHangsThroughItsDaemonsRestartIsNotKilled`.
