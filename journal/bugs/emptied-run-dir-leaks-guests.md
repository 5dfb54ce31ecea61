# Guests kept their memory for ever after run_dir was emptied

**Found by** the review of cf2d4c0.

**How it showed.** Their desktops rebooted on the same node, and the old processes stayed.

**Cause.** A daemon finds guests only by their folders, and a guest waited for a daemon without limit.

**Fix.** A guest holds its folder open, and exits once two looks, ten seconds apart, have found neither a lease nor a socket there. At first it looked every second. The audit then began to report two owners for 60 to 240 ms, since it takes a process for running if it uses the processor while its memory changes, as a waking standby's does. That was a wrong guess: see [audit-late-looks](audit-late-looks.md).

**Cost.** One wake-up of each guest every ten seconds.

**Test.** `TestAGuestThatNoDaemonCanFindEnds`.
