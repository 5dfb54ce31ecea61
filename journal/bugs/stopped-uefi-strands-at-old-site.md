# A stopped UEFI desktop was moved to a site that could not boot it

**Found by** a tester of release 6.

**How it showed.** During an upgrade from 7abad894, a stopped UEFI desktop was moved to a site of that release. It then failed to start on each node, with `unknown key "firmware"`.

**Cause.** The destination skips its checks for a stopped desktop, and the sender did not know that it was too old.

**Fix.** A cluster now mixes only with 9656ac03, which reads every setting of a guest but [those of new keys](new-keys-strand-at-old-site.md). With that release at the other site, the same desktop moved and booted, and a running one moved there and back.

**Cost.** An upgrade from 7abad894 takes two steps.

**Test.** `TestTooWideAGapIsAClearErrorAtBothEnds`.
