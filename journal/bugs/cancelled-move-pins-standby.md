# The standby of a cancelled move does not give way to a full disk

**Found by** a tester of the core.

**How it shows.** A first move is cancelled half-way, and the destination's disks then run short. That site's own desktop cannot write, while the abandoned standby keeps its room.

**Cause.** The destination never hears of a cancellation. So the standby is worth `Coming` for `requestLife`, which is an hour, and `excess` evicts none of that worth.

**Fix.** A keeper that has had no session for 10 to 20 s lowers the worth to that of a hint, with the command `Lapse`. That also covers a move that was refused, or whose source has failed, as a message from the source would not.
And a node that is below its floor evicts even the standby of a requested move, last of all. That needs neither the keeper nor protocol version 5.

**Cost.** A move that waits longer than that between two sessions has only a hint's claim to its room meanwhile.

**Test.** `TestTheStandbyOfARequestedMoveGivesWayOnlyToDesktopsWrites`, and for the lapse `TestAReturnThatWouldFillASitesDisksIsRefusedAndGivesItsRoomBack`.
