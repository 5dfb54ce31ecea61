# A delete that no other site had heard of exited with 0

**Found by** the project's own records, and shown by a tester.

**How it showed.** A desktop with a standby was deleted at a site that `site recover` had left with one node. The site was then lost, and `desktop recover` booted the desktop.

**Cause.** Such a site tells the others nothing, and `awaitHeard` skipped the wait there, because deleting is how an operator is rid of stale twins.

**Fix.** The command ends with code 4 there too, unless another site says that it owns the desktop. Dropping the exception altogether was tried first: the deletion of a twin then failed, with the advice to discard the real desktop.

**Cost.** One round of questions to the other sites, at such a site only.

**Test.** `TestADeleteAtALoneNodeSaysThatNoOtherSiteHasHeard`.
