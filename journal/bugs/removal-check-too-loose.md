# `node remove` passed with a tight mix of sizes

**Found by** a reading of the manual's limits.

**How it showed.** Desktops of 7, 7 and 4 parts were taken to fit on two nodes of 10.

**Cause.** The check compared sums and counts.

**Fix.** A removal also places the leaving node's desktops, and then each other node's, largest first, with the rest where they run.

**Cost.** It may refuse a mix that a cleverer packing would fit. The alarm keeps the looser check, so that it is never false.

**Test.** `TestARemovalIsRefusedIfAMixOfSizesCouldNotFailOver`.
