# Half way through an upgrade, a rescue that waited for its check never ended

**Found by** the tester of [patient rescues](../patient-rescues.md). No release had it.

**How it showed.** A large desktop on an upgraded host with a quarter of a core was frozen for 2 s in every 3, and its writes waited for minutes. 9656ac03 would have moved it unchecked.

**Cause.** A leader of 9656ac03 settles every attempt after 2 s, so each pause was ended before its check.

**Fix.** Until the site's ledger is in version 7, a rescue whose check takes over a second goes without it, as it did in 9656ac03. The other choice was to hold or reboot the desktop for certain, for fear of a write that no real guest is known to hide from the tracker.

**Test.** `TestOnlyALongOrLateCheckOutlastsAnAttempt`, and the tester's case on real nodes.

**Cost.** The old bug stays for such rescues while a site is being upgraded.
