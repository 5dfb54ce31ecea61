# A discard erased the latest disk on a node that was off

**Found by** a tester, in the fix for [discard-erases-set-aside-disks](discard-erases-set-aside-disks.md).

**How it showed.** A site had lost every ledger, and the one node that still had a desktop's disk was off during the recovery and the discard. It deleted the disk on its return.

**Cause.** The discard knew only of the copies that nodes had reported.

**Fix.** The site that forgot a desktop also names its nodes that are neither up nor lost, and the discard is refused while there are any.

**Cost.** The name stays taken until those nodes are back or declared lost.

**Test.** `TestTheSiteThatForgotADesktopNamesItsNodesThatAreAway`.
