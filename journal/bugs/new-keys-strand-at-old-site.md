# A desktop with new SSH keys was moved to a site that could not boot it

**Found by** a tester of release 7, before it was released.

**How it showed.** A stopped desktop was given `desktop set --ssh-key` at an upgraded site, and moved to one of 9656ac03. It failed to start on each node, with `unknown key "reseeded"`.

**Cause.** As in [stopped-uefi-strands-at-old-site](stopped-uefi-strands-at-old-site.md), the destination checks nothing of a stopped desktop. New keys bring three settings that 9656ac03 does not know.

**Fix.** The sender refuses the move if the receiving node speaks a version before 7. To hide the settings in a comment was turned down: the old site would boot the guest as its former instance, and cloud-init would pass over the new keys in silence.

**Cost.** Such a desktop moves only to upgraded sites. Its off-site copy is still kept at an older one. By the code, a desktop that is recovered or cloned there boots only once that site is upgraded.

**Test.** `TestADesktopWithNewKeysIsOfferedOnlyToNodesThatCanBootIt`.
