# Sound saves could not be read, now and then

**Found by** the first day of sleepers on a real disk, before any release had sleep.

**How it showed.** Nodes warned 52 times that part of a save could not be read, and once `invalid argument` came through. Nothing was lost, since the other copy served and an error of the disk never counts as damage. Writes could fail in the same way, which would have cost a sleep.

**Cause.** Direct I/O needs buffers that begin on a page. `page.Borrow` makes only such, but moves return the ends of buffers to its pool. The package's own tests have no moves, and tmpfs takes any buffer.

**Fix.** `page.Return` cuts what it is given to a page's start, and `Borrow` promises that. The warning now has the error.

**Test.** `TestWhatIsBorrowedBeginsOnAPageWhateverWasReturned`.
