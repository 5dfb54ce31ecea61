# A node that lagged built a desktop on a replaced image

**Found by** a tester.

**How it showed.** `desktop create`, given after `image import` had replaced the name, built on the old layers and exited with 0.

**Cause.** The node caught up only if it lacked the name.

**Fix.** It always catches up, as [lists do](list-lags-behind-order.md).

**Cost.** About 25 ms for each `desktop create`.

**Test.** `TestANodeThatLagsBuildsOnNoOldImage`.
