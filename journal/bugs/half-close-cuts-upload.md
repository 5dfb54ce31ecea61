# An upload was cut off ten seconds after the guest closed its own half

**Found by** the review of cf2d4c0.

**How it showed.** The guest's program got 100,000 of 150,000 bytes, and a clean end.

**Cause.** The deadline that ends a service's connection after its last words was also set for a guest's port, which can half-close.

**Fix.** A port has no such deadline, and the relay waits for both directions. If the guest then stops taking the upload, the local client is reset.

**Cost.** None.

**Test.** `TestAnUploadGoesOnAfterTheGuestHasClosedItsOwnHalf`.
