# A node that lagged said that a new desktop did not exist

**Found by** a tester.

**How it showed.** After a node had lost its peers' packets for a second, `desktop show` and `desktop stop` through it exited with 3 for a desktop whose `create` had returned.

**Cause.** A registrar's node gave its last word on a name while it held a lease, from a ledger that could be two seconds old.

**Fix.** It waits for a fresh lease before it says that a name has no desktop, as [lists do](list-lags-behind-order.md). Questions that come together share one renewal.

**Cost.** "Does not exist" takes about 25 ms longer.

**Test.** `TestANodeThatLagsDeniesNoDesktop`.
