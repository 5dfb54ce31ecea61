# A standby set every checkpoint aside once its desktop had lost its mark

**Found by** a tester, from reading. No release has it.

**How it showed.** In the simulation. A desktop that has gone back (R7) passes through a site of the last release, which drops its mark. A standby's site that knows the mark then takes each new checkpoint for one from before, and sets it aside for good, under an alarm.

**Cause.** Only the marks were compared.

**Fix.** A new checkpoint takes the mark that its site knows, if its epoch is higher. The mark is at least the highest epoch at the time of the going back. A checkpoint that was kept before the mark was known is set aside as before, whatever its epoch.

**Cost.** None.

**Test.** `TestAStandbySetsOneCheckpointAsideThoughItsDesktopHasLostItsMark`.
