# A repeated restore changed the desktop's revision

**Found by** a tester.

**How it showed.** An `assign`, `pin` or `stop` that crossed with the repeat was refused as late.

**Cause.** A restore gives the desktop its user's tokens by assigning it again, and each repeat did so anew.

**Fix.** It does that only if no assignment has followed the restore.

**Cost.** None.

**Test.** The step of `TestDeletion` in which a user's other tokens open a restored desktop.
