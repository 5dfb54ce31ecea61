# Erasing a desktop takes the layer of an identical image that was removed

**Found by** a tester of the operator's tools.

**How it showed.** A desktop and an image came from one file. After `image rm` and the desktop's erasure, `image stack` could not name the layer again, although `collect_after` had not passed.

**Cause.** Two promises meet: that an erasure removes every copy, and that an unused layer stays for a day.

**What I tried.** I left a removed image's layer to collection, as a [replaced one's](erase-takes-replaced-image.md) is. `TestAnErasureLeavesItsLayerToARolloutThatNeedsIt` then failed, since a desktop was called erased while its whole disk stayed. That would have held for any user's disk that had once been imported as an image by mistake.

**Decision.** The change was undone. The operator has ordered both the image and the desktop gone, so the erasure goes first, and the manual now says so.
