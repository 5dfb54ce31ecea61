# A daemon whose disk had failed grew without end

**How it showed.** With a read-only volume, an idle daemon kept 3,300 more objects each minute, or about 270 MB a day.

**Cause.** The leader repeats an append at each heartbeat, and each reply waited for the disk. A disk that hangs did the same.

**Fix.** Once 256 wait, a reply takes the place of the earlier ones of its kind to the same node. Raft allows them to be lost.

**Turned down.** Always keeping only the latest. A repeated append can be answered with a lower index than the one before it, so on a sound disk that would hold some commits back for a heartbeat.

**Test.** `TestRepliesDoNotPileUpBehindADiskThatIsOut`.
