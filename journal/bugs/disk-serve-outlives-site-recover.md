# `disk serve` went on with an older disk after `site recover`

**Found by** a tester.

**How it showed.** A client's write was acknowledged by two nodes that were then lost. After `site recover` on the third, the same connection read the data from before that write, and took new ones.

**Cause.** Only `desktop recover`, a deletion and a restore left the mark that ends an open disk.

**Fix.** Every step that may give up acknowledged writes leaves it: a desktop's going back under R7, and its resuming under R6. The mark's revision is 2^20 higher, since lost entries may have used the next ones.

**Cost.** An order that was given before such a step is refused, and must be repeated.

**Test.** `TestADesktopIsMarkedOnlyIfItMayHaveGoneBack` and `TestHearsayOfALossEndsNoDoubtAboutACutover`.
