# An upload that was cut off looked complete in the guest

**Found by** the review of cf2d4c0.

**How it showed.** After Ctrl-C, or a reset by the local program, the guest read a clean end of data.

**Cause.** Every failure closed the guest's side gracefully.

**Fix.** The guest sees an end of data only if the local client has ended its own. Every other end is a reset.

**Cost.** None.

**Test.** `TestAnUploadThatIsCutOffDoesNotLookCompleteInTheGuest`.
