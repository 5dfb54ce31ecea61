# Three ordinary sheets of bookings were misread

**Found by** a tester of release 6, with exports in the forms of desk-booking systems.

**How it showed.** A span booked only its first day, rows that a column `Cancelled` marked were booked, and `27/02/15` was skipped as a day in 2015. Each ended with exit code 0.

**Cause.** Any heading that was not known was passed over.

**Fix.** `Cancelled` is read. Every other column that is not read is judged by its cells: a later date, a word of cancellation, a count of days or a recurrence refuses the row. A short year is refused if the date would be nearer to today with the year first.

To refuse every unknown column would have refused nearly every real export, which has desks, floors and times. To read spans was turned down, since a sheet does not say whether its end is included, or whether weekends are.

**Test.** `TestNoColumnThatWouldChangeABookingIsPassedOver` and `TestAShortYearIsReadOnlyWhereItIsLikely`.

**Cost.** A sheet with a harmless later date, such as the end of a contract, needs `--ignore`.

The tester of this fix found ticked-cancellation-is-booked: a cell with only a tick or a cross has no words, and so counted as empty. Such a cell is now refused.
