# A host that filled a little before its peers rebooted its desktops

**Found by** a tester of the core.

**How it showed.** With a floor of 32 MiB, the host had 26 MiB free and its peers 93. There was no drain, and the desktop rebooted.

**Cause.** A failover needed only a peer above the floor, and a drain a host four times as full as its partners.

**The fix.** [The wait itself asks for the drain](../drain-before-reboot.md). An operator's pause of moves stopped that drain and not the failover, so the desktop still rebooted. Such a rescue now goes on in a pause.

**Cost.** Such a desktop's writes wait for 2 s and then for its move.

**Tests.** `TestAFullHostIsDrained`. Tests that paused moves to reach the failover now lose the move's rounds instead.
