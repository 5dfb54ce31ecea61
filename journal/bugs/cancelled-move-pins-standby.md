# The standby of a cancelled move does not give way to a full disk

This is open.

**Found by** a tester of the core.

**How it shows.** A first move is cancelled half-way, and the destination's disks then run short. That site's own desktop cannot write, while the abandoned standby keeps its room.

**Cause.** The destination never hears of a cancellation. So the standby is worth `Coming` for `requestLife`, which is an hour, and `excess` evicts none of that worth.

**What a fix needs.** None has been tried. The destination must hear of the cancellation, or lower the worth when no session is open.

**Test.** `TestTheStandbyOfACancelledMoveMayGiveWay`, in the simulation. It judges the standby's worth, since eviction is not simulated.
