# A guest can look up the site's private names

This is open.

**Found by** a review of the manual's limits at 044f7a6.

**How it shows.** Unless `guest_allow` is empty, a guest gets every answer of the node's name servers, and can pass data out in its questions.

**Cause.** The node passes DNS on without holding it to `guest_allow`.

**What a fix needs.** None has been tried. Every answer now passes through `lookUp`, where private addresses that the guest may not reach could be dropped. That would also hide them from a VPN inside the guest, and break the promise that its DNS works. Stopping the questions needs a list of allowed names.

**Test.** `TestAGuestLearnsNoPrivateAddressThatItMayNotReach`.
