# Guests kept their memory for ever after run_dir was emptied

**Found by** the review of cf2d4c0.

**How it showed.** Their desktops rebooted on the same node, and the old processes stayed.

**Cause.** A daemon finds guests only by their folders, and a guest waited for a daemon without limit.

**Fix.** A guest holds its folder open, and exits after ten seconds with neither a lease nor a socket there.

**Cost.** One look a second while a guest has no lease.

**Test.** `TestAGuestThatNoDaemonCanFindEnds`.
