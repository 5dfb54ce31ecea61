# A reboot after a quick wipe was listed too short, as if exact

**Found by** a tester of the core, at 848fb23e.

**How it showed.** A host returned on an empty disk before it was marked down. A stop of 2.9 s was listed as exactly 2.1 s.

**Cause.** An empty disk has no date, so the ledger dated the stop from the join, with no slack.

**Fix.** Such a stop is listed with the same bounds as one after a power cut.

**Cost.** None.

**Test.** `TestARebootAfterAQuickWipeIsListedWithBoundsThatHold`.
