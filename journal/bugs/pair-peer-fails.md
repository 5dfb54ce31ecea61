# A desktop stands still if its only peer fails as it arrives

This is open.

**Found by** the simulation of [the rules for a pair](../pairs.md).

**How it shows.** A desktop moves to a site of three with a node down. The other peer fails just after it has logged OPEN. The freeze ends in time, but the desktop cannot write, and stops with its lease. At its source it would have run on.

**Cause.** Ownership has passed, to a site that now has no quorum. The same follows if that peer fails a minute later, so no rule of the cutover can prevent it.

**Tried.** [Refusing such moves](two-replica-freeze.md) does. It was undone, since it shuts a site for as long as a node awaits repair, and a site of two nodes for good.

**Test.** `TestADesktopRunsOnWhenTheOnlyPeerFailsJustAfterItsOpen`.
