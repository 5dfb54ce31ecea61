# A site with one node down took no moves

**Found by** a tester, as a breach of P26. The first fix of [two-replica-freeze](two-replica-freeze.md) caused it.

**How it showed.** A running desktop's move to a site of three waited for as long as one node was down.

**Cause.** That fix kept the freeze short by waiting for a third replica.

**Fix.** [The rules for a pair](../pairs.md), which also has their cost. They need protocol version 3 at [both sites](old-source-waits-for-ever.md), and do not cover [moves inside a site](node-down-holds-moves-inside.md).

**Test.** `TestASiteWithADeadNodeTakesMoves`.
