# A driven run could pass a freeze of 555 ms

**Found by** a review, by reading. Only `lab drive` had it.

**Cause.** A node's clock offset began at the lag of its first report, which can be a second, and then fell by a tenth of the time that passed. Every interval in that time shrank by a tenth.
The rule before that fell by 1%, and left offsets wrong for long enough to show false second owners.

**Fix.** A connection begins with 200 round trips, whose quickest gives the offset before any desktop runs. It then moves by one part in 10,000 at most. Nodes of one machine share it, and the lab's own machine has none.
An event that is still dated over 10 ms after its arrival makes the run invalid.

The same review found that rare heartbeats let a fault explain a death up to 11 s before it. The end of the desktop's connection now bounds that.

**Test.** `clocks_test.go` in `internal/guest/standin/probe`, and `TestARareHeartbeatLetsNoLaterFaultExplainADeath`.
