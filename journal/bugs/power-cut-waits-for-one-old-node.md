# A power cut during an upgrade waited for one node of an old site

**Found by** a tester of the core, at 77613513.

**How it showed.** Site a was upgraded, b ran 044f7a6, and b/3 was down. After a power cut at a, its desktop stayed `recovering` until b/3 returned.

**Cause.** The [earlier fix](power-cut-in-upgrade-waits-for-old-site.md) took the nodes that keep no logbook out of their site's group. b/3 had not been heard since the restart, so it was left as the whole group. The simulation knew what a node speaks even while that was down, and now does not.

**Fix.** No listener of another site is waited for once most of that site's have answered, or are known to keep no logbook. That still does not count as an answer.

**Cost.** None.

**Test.** None. The fix and its test went once every node that can join a cluster kept a logbook.
