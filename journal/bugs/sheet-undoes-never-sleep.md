# Running a sheet again undid `--sleep-after never`

**Found by** a tester of release 6.

**Cause.** `bulk-create` took a difference in `sleep after` for an update, and printed only "updated". The manual says that any difference but sites and times is an error.

**Fix.** The row is refused, as for a difference in memory.

**Test.** `TestASheetChangesNoDesktopsSleep`.

**Cost.** A sheet can no longer change the sleep of desktops that exist, which the manual never offered.
