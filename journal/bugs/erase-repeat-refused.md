# An erasure whose answer was lost was reported as refused

**Found by** the review of cf2d4c0.

**How it showed.** The client repeated `desktop erase`, `desktop delete --keep 0` or `image rm`, and exited with "does not exist".

**Cause.** The repeat failed in the search for the name, before its revision was looked at.

**Fix.** An order that was bound to a desktop which no longer exists succeeds, with the copies that still wait. A ledger keeps its last 64 removed images, so a repeat of `image rm` gives the same layers. Taking NOT_FOUND for success in the client would have lost both.
If the name has meanwhile gone to another desktop, the order succeeds only when its client marks it as a repeat. A first try is late, and is refused.

**Cost.** Those 64 entries in each ledger.

**Test.** `TestTheRepeatOfAnErasureSucceeds` and `TestARemovalRefusesALatePushAndItsOwnRepeatSucceeds` on real nodes.
