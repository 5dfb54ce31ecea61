# A power cut during an upgrade waits for a site that cannot answer

**Found by** a tester of restores.

**How it shows.** Site a is upgraded, and b still runs 044f7a6. After a power cut at a, its desktops stay `recovering`, though every node is up.

**Cause.** A failover waits for listeners to say what they have heard. 044f7a6 keeps no logbook, and never answers.

**Fix.** A listener that is known to speak an earlier protocol version than 5 is not waited for.

**Rejected.** Counting it as having answered: that would end the wait for a silent site that does keep logbooks.

**Cost.** None. An old site that has not been heard since the restart is still waited for.

**Test.** None. The fix and its test went once every node that can join a cluster kept a logbook.
