# The command of 9656ac03 could not give `site confirm` through an upgraded node

**Found by** the tester of the guard against late orders. No release had it.

**Cause.** Two orders gained the field `seen`, which a node fills in if the caller has not. The old command's signature does not leave that field blank, so the next node refused the order.

**Fix.** A node binds no order whose signature does not leave `seen` to it. Such an order is unguarded, as it was in its own release.

**Test.** `TestOnlyAFieldThatTheSignerLeftBlankMayBeFilledIn`.
