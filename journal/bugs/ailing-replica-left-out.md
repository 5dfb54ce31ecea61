# A move went onto two replicas, though the third needed only a moment

**Found by** the simulation, with seed 915688.

**How it showed.** A desktop came straight back to a site. One peer's daemon crashed just after the cutover, and a write waited 564 ms for a new leader to list the third replica.

**Cause.** The third was the desktop's last host, which takes no writes until its old process has ended. A keeper waits for such a replica, but not if it is ailing, and this one still counted as that for a cut which had healed.

**Fix.** A replica that is behind for that reason gets the same wait as a healthy one, whether or not it ails.

**Cost.** Such an attempt may begin up to 0.7 s later, before any pause. If the old process outlasts that, the move still goes onto two, and [the ailing replica counts as the first fault](../../docs/guarantees.md).

**Test.** `TestAMoveWaitsForAnAilingReplicaThatIsOnlyKeepingItsLastProcess` in lab/sim. The seed is in `TestSeedsThatOnceFailed`.

An attempt [no longer lists an ailing peer](second-fault-in-cutover.md). It still waits for this one, so that it can be listed as soon as the desktop has arrived.
