# One field of `CreateDesktop` had a shared image erased with the desktop

**Found by** a tester of release 7.

**How it showed.** A program set `private_image` for a published image. When that desktop was erased, the image went at every site.

**Cause.** A private image was refused without the field, but the field was not refused without a private image.

**Fix.** The two must agree.

**Cost.** A program that imported a disk as shared, and relied on the field to erase it, must import it as private. A desktop that was created so before keeps the field.

**Test.** `TestASharedImageCannotBeMadeToGoWithOneDesktop` on real nodes.
