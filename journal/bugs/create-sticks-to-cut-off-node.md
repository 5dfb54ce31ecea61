# `desktop create` kept asking a node that had no quorum

**Found by** a tester.

**How it showed.** With the first node of the client file cut off, `desktop create` failed after 20 s though the second was well. Since [lists wait for a fresh lease](list-lags-behind-order.md), they also exited with 4 in the first two seconds of the cut.

**Cause.** Only the check at the start of a call sent a client on, and the call that binds a create is exempt from that check.

**Fix.** A node that has no quorum at the end of a call which failed, or of a list that lacks its own site, sends the client on.

**Cost.** None. `status`, `events` and `move list` still answer from a node without a quorum, and say so.

**Test.** `TestAClientGoesOnFromANodeThatLosesItsQuorum`.
