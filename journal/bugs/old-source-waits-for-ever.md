# A move from a host of the last release into a site with a node down never ended

**Found by** a tester.

**How it showed.** It still waited after 700 s, so its user's client never tried the next site.

**Cause.** The wait for a third replica is timed by the sender, and cf2d4c0 takes it for an operator's pause.

**Fix.** The receiver refuses such a sender for good, unless the missing node has been silent for less than `failover_after`.

**Cost.** During an upgrade such a move is refused sooner than one from an upgraded host.
The refusal at first said that the move "waits", and so did the manual. `audit run --old` still reports it as a violation, which it is of the promise that such a site takes moves.

**Status** gone with protocol version 2, which no node talks to any more. The refusal and both of its tests were deleted.
A source whose ledger is still below version 3 offers no pair, and times its own wait: `TestAMoveFromALedgerThatCannotPairWaitsForAThirdReplicaAndSaysWhy`.
