# With a node of three down, a running desktop does not move inside its site

**Status** a limit, as the cost of [two-replica-freeze](two-replica-freeze.md).

**Found by** a tester.

**How it shows.** `move NAME SITE/NODE` between the two nodes that are up waits, says why, and is refused after 10 minutes. Draining the desktop's node does move it. The last release took such a move.

**Cause.** The two replicas are the two hosts, so a slow disk at either would hold the freeze for as long as its sync.

**Why it stays.** [The rules for a pair](../pairs.md) end such a freeze by an entry in the source's ledger. Here that ledger has two voters up, so the entry would wait for the same slow disk.
Resuming without the entry is the first rule that the model rejected there.

**Test.** `TestAMoveInsideASiteWaitsForItsThirdNode` in the simulation.

`TestADesktopMovesInsideASiteThatHasANodeDown` asserts the right behaviour, and is expected to fail.
