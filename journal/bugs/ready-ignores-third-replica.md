# `desktop ready` and the dry run promised a move that would wait

**Found by** a tester, in the fix of [two-replica-freeze](two-replica-freeze.md).

**How it showed.** With one of the destination's three nodes down, `desktop ready` said yes and the dry run forecast 198 ms.

**Cause.** Only the cutover asked whether the site had three replicas.

**Fix.** A site's obstacles and its answer to a dry run ask the same rule.

**Cost.** None.

**Test.** `TestASiteWithADeadNodeTakesMoves` in lab/e2e. Such a move [now arrives](../pairs.md), and the dry run says so.
