# Erasing a desktop took the layer of an image that had just been removed

**Found by** a tester of the operator's tools.

**How it showed.** A desktop and an image came from one file. After `image rm` and the erasure, `image stack` could not name the layer again.

**Cause.** The fix for [replaced images](erase-takes-replaced-image.md) missed removed ones.

**Fix.** Both go through one function. It leaves out the image that an earlier release's client makes for an imported desktop.

**Cost.** That layer stays for `collect_after`.

**Test.** `TestAnErasureLeavesARemovedImageToCollection`.
