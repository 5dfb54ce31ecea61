# A daemon's restart on a slow disk stalled a desktop in a cutover, or with a torn tail

**Found by** the review of cf2d4c0. It is what the first fix of [restart-on-slow-disk-stalls](restart-on-slow-disk-stalls.md) left.

**How it showed.** The desktop's requests waited for two or three syncs of a disk that the host was otherwise running ahead of.

**Cause.** A replica opened without a sync only if no attempt was open, since a vote must be durable, and only if its log ended cleanly.

**Fix.** The replica now opens at once in both cases. It takes no part in the attempt until it has synced. A torn tail is dropped before the first record is written after it, and an earlier daemon's spills are queued behind that, and shown meanwhile.

**Cost.** None. A daemon that stops between a compaction's last two steps still leaves the next a sync to wait for.

**Test.** `TestARestartOnASlowDiskWaitsForNoSync`, `TestARestartOnASlowDiskInACutoverWaitsForNoSync` and `TestResumingOnATornTailWaitsForNoSync`.
