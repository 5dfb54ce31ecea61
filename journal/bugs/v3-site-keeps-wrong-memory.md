# A site in protocol version 3 let wrong memory run on

**Found by** a review of 044f7a6, from what cli.md admitted.

**How it showed.** The site heard of the mismatch and raised the alarm, and left the reboot to an operator. A ledger stays in that version while one of its nodes has been away since.

**Cause.** The reboot is a rule of version 4, which an earlier ledger may not apply.

**Fix.** There the news goes to the desktop's host, which proposes the reboot that every version knows, and only then the mismatch. A stop and a start, as was suggested, could leave the desktop stopped if a daemon died between them.

**Cost.** Such a ledger does not record plain boots, so a desktop that was stopped and started in between is rebooted too.

**Test.** `TestAMismatchRebootsADesktopAtASiteInVersion3` in the simulation, which failed before.
