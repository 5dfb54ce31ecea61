# Arriving moves fill a site's disks, and stop its own desktops

This is open.

**Found by** a tester of the core.

**How it shows.** A desktop returns to its standby with more new data than the site has room for, or several first visits come at once. All three disks fill, two nodes go down, and every resident's writes wait. The moves are not refused.

**Cause.** `place` does not test the room of nodes that hold a standby already, and `storing` reserves nothing for copies that are on their way. `Agent.Feed` ignores the floor, and a standby that a move is using is never evicted.

**What a fix needs.** None has been tried. The ledger must count what each copy has yet to take, and a transfer must stop at the floor.

**Test.** `TestMovesThatWouldFillASitesDisksAreRefused`, which has both triggers and covers only the ledger's part.
