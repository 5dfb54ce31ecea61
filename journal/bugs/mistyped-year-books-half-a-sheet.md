# A mistyped year booked half a sheet

**Found by** [the last check of the promises](../final-promise-check.md), before any release had it.

**How it showed.** `booking import` of a sheet with one date in the wrong year booked the other desktops, booked none of that desktop's dates, and blamed its first row. It exited with 1, and not with "nothing was changed".

**Cause.** Only the nodes knew the limits of a year's notice and of 32 dates, and each desktop has a call of its own.

**Fix.** The command holds the sheet to both before its first call. A desktop that passes 32 only with the bookings that it already has is still refused by itself.

**Test.** `TestASheetOfBookingsThatIsPastALimitChangesNothing`.
