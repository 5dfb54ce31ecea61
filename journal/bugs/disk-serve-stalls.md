# `disk serve` stalls when a node that it passes through fails

**Open. Found by** three testers of release 6.

**How it shows.** An admin's served disk waits 4 to 14 s when a site on its way loses power. Users see nothing.

**Cause.** By reading, the client waits for that node before it tries another.

**Tried.** Nothing yet. It could try a second node after a second.

**Test.** None. It needs real nodes and a judgement of time.
