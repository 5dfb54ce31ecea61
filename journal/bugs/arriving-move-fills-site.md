# Arriving moves fill a site's disks, and stop its own desktops

**Found by** a tester of the core.

**How it shows.** A desktop returns to its standby with more new data than the site has room for, or several first visits come at once. All three disks fill, two nodes go down, and every resident's writes wait. The moves are not refused.

**Cause.** `place` does not test the room of nodes that hold a standby already, and `storing` reserves nothing for copies that are on their way. `Agent.Feed` ignores the floor, and a standby that a move is using is never evicted.

**Fix.** Before each step outside the pause, the keeper looks at its own disk and its peers'. A transfer stops an eighth above the floor, waits 10 s for lesser standbys to give way, and is then refused. Its standby [gives way](cancelled-move-pins-standby.md) in turn.

**Rejected.** Counting in the ledger what each copy has yet to take. The ledger does not know what a standby holds, and a sender's estimate includes its garbage, so returns that fit would be refused.

**Cost.** Such a move is refused only once it has used the link and evicted lesser standbys. Of several that come at once, all may be refused although one would have fitted.

**Test.** `TestAReturnThatWouldFillASitesDisksIsRefusedAndGivesItsRoomBack`, on real nodes. It also shows the late refusal, as an open bug.
