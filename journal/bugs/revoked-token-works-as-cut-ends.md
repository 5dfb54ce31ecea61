# A revoked token works again as a cut ends

**Found by** a tester of the fixes.

**Status** fixed.

**How it showed.** A token was revoked while its site was cut off. When the cut ended, two leases later, it worked for up to 0.8 s.

**Cause.** A site took any lease to mean that it had been told of revocations, but those are repeated on a timer of their own.

**Fix.** A lease says whether its grantor still owes the site a revocation. Such a lease runs desktops, but lets no user in (R13). Nodes pass both kinds on to their neighbours.

**Cost.** After such a cut, users wait until the revocations are recorded, and for one more round of leases. A site that cannot record one that most others owe it keeps its users out.

**Tests.** `TestARevokedTokenStaysOutAsACutEnds`. It holds the revocations back, since without that it passed before the fix.
