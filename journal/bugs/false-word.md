# An operator's false word can run a desktop twice

**Open. Found by** [an outside check](../promise-check-in-version-6.md).

**How it shows.** `--switched-off`, `--not-lost` or `--not-restored` is given and is not true. A desktop then runs at two sites.

**Cause.** The word stands for news that the cluster cannot get.

**Tried.** Nothing, since no check can replace it. It is an [assumption](../assumptions.md).

**Test.** None. There is no right behaviour to assert.
