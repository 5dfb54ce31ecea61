# `node export` named a former user

**Found by** a tester of 044f7a6.

**How it showed.** After `user remove` or `desktop set --memory`, the command printed the old user and size, which the runbook passes to `desktop import`.

**Cause.** A label was written again only for a new ID, a new size of disk, or a user that was not empty.

**Fix.** The whole label is compared. A standby's loses its user once the site hears of another.

**Cost.** One more small write for each such order.

**Test.** `TestALabelNamesNoFormerUser`.
