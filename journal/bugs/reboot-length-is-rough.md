# A reboot's length can be 2 s too short

**Found by** the author of the fix for [reboot-length-too-short](reboot-length-too-short.md).

**How it showed.** After a power cut of the whole site, `desktop show` gave the reboot as up to 2 s shorter than the desktop's stop.

**Cause.** If no node is left to see a host go, only the host's disk can say when it went. It is told every 2 s, and the reboot is dated from the latest moment that this allows.

**Fix.** Such a reboot keeps both bounds, and is shown as "at least" the lower. The API has the upper as `length_at_most`. No exact date can survive a power cut. To date the reboot from the earliest moment makes it up to 2 s too long instead, and has a move that ended in those seconds
reported as having lost its memory on the way. To sync the date four times a second would come within 500 ms, at eight times the syncs on every idle disk. Neither was built.

**Test.** `TestARebootAfterAPowerCutIsListedWithBoundsThatHold` in `internal/lab/sim`.

**Later.** A reboot that a leader had seen begin was listed from the node's last heartbeat, and so up to 0.3 s too long, in one simulated play of a hundred. It is now dated half a period later. Exact bounds were turned down, since every reboot would then be listed as a range.
