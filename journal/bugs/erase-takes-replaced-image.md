# Erasing a trial desktop erased a replaced image at once

**Found by** a tester of the operator's tools.

**How it showed.** One file was imported as a desktop and as an image. The image was replaced, and the desktop erased. The printed way back to the old image then failed.

**Cause.** An erasure asked only whether anything needed the layer at that moment.

**The fix.** The ledger remembers the layers of replaced images, and erasures leave those to collection. What an image has published is not private.

**Cost.** Such a layer outlives its desktop by `collect_after`. The user's own writes are erased as before.

**Test.** `TestAnErasureLeavesAReplacedImageToCollection`.

**What is left.** After `image rm`, the erasure still takes the layer at once. Earlier clients remove a private disk's temporary name in the same way, so remembering those would keep users' disks.
