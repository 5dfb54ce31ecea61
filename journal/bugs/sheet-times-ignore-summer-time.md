# A sheet's times are an hour out once the clocks change

**Open. Found by** a tester of release 6.

**How it shows.** A sheet says 07:30. After summer time has begun, `desktop show` expects the user at 08:30, so the desktop is timed to be an hour late. Running the sheet again mends it.

**Cause.** The command turns the time into UTC with the day's offset, and the commute keeps no zone.

**Tried.** Nothing yet. The commute needs the zone's name, which changes the API and the ledger.

**Test.** `TestATimeOfLeavingHoldsAfterTheClocksChange`.
