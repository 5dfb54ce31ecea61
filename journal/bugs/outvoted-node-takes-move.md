# A node that holds its desktops still takes a move

This bug is fixed.

**How it showed.** In [the check of the core](../promise-check-of-the-core.md), with seed 864064, a move arrived with a freeze of 94 ms, and its user waited 1.13 s. No node of either site was at fault then. The stop was listed as "its site was cut off from the others", which it was not.
Two of the destination's three machines had rebooted just before, and then the third's daemon had restarted.

**Cause.** Such a third node has missed the others' census, so it lets no desktop run for one lease of 2 s, until the ledger has their restart (N5). It accepted a move meanwhile, since it asked only whether its site held the site lease.

**A wrong guess.** The listed cause pointed at the leases between sites, which a daemon now keeps in its run folder. They were sound. The node's own desktop had resumed in the same millisecond as the one that had arrived, 2 s after the leader's join.

**Fix.** `ErrIfCutOff`, which refuses a desktop that would stand still as soon as it had arrived, now covers this wait too. The move is held, and goes on by itself. That costs it up to 2 s, after two reboots at its destination.

**Test.** `TestANodeThatHoldsItsDesktopsStillTakesNoMove` failed with 5 of 12 seeds before the fix, the first among them, and passes with 100.
