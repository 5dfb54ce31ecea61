# A daemon's restart forgot that a move had matched

**Found by** a tester. No release had it.

**How it showed.** A desktop of 4 GiB moved, and its source's daemon was restarted as soon as `move` returned. The move stayed unverified for good, under an alarm.

**Cause.** The source ended the paused process once it had hashed it, and kept the match only in the daemon's memory until the destination asked.

**Fix.** The process ends only once the source's ledger has the match. That keeps its latest 1,024, and any node of the site answers from them.
A move that was checked in its pause is recorded too, since a destination whose daemon dies may lose that news.

**Cost.** One ledger entry for each move, after its freeze.

**Test.** `TestAMatchOutlivesItsSourcesDaemons` in the simulation.
