# desktop stop cut the power at a host of 5ede9da

**Found by** the review of cf2d4c0.

**How it showed.** During an upgrade, a stop without `--force` cut a virtual machine's power if its host still ran that release.

**Cause.** The call was passed to a host that knew neither `force` nor a shutdown.

**Fix.** Protocol version 3 refuses nodes of 5ede9da, so no such host can be in the cluster. A host on cf2d4c0 honours both fields.

**Cost.** An upgrade from 5ede9da goes through cf2d4c0.

**Test.** `TestTooWideAGapIsAClearErrorAtBothEnds` in `net/wan`.
