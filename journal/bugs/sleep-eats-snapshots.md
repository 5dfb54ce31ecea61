# Saved memory pushed out other desktops' snapshots and off-site copies

**Found by** a tester of release 6.

**How it showed.** Fifteen desktops went to sleep on disks that were 89% free. A bystander lost all its scheduled snapshots, even when every sleep was refused.

**Cause.** A save wrote until twice the floor was free. Snapshots and standbys give way well above that, so they went before the save failed.

**Fix.** A save must leave what snapshots and standbys keep free, and a quarter more. It claims its room before it writes, so saves that run together cannot share the same bytes. Its size is not known until it is packed: with ample room it claims the most that it could take, and otherwise it packs the memory once without writing. Claiming the most in every case was turned down, since memory packs to about a seventh.

That alone left a second route: desktops' later writes used up the quarter, and snapshots went while saves stayed. So once half of it is gone, a node wakes the sleepers whose saves it has, one a second. Their RAM is kept for them, so that loses nothing. A disk that fills faster than that still thins snapshots first.

**Cost.** In the case, 3 of the 15 desktops sleep. A node whose standbys have filled it to their limit puts nothing to sleep, and wakes those that it has. Near the limit a doze reads its memory twice.

**Test.** `TestASaveThatWouldEatIntoWhatOthersNeedIsRefusedBeforeItWrites`, and `TestASleeperWakesBeforeItsSaveCostsASnapshot` on real nodes.
