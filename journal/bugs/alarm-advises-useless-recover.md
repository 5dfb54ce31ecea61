# An alarm advised a recovery that could not help

**Found by** a tester, whose own case was not recorded. These are from comparing each alarm with what its command does.

**How it showed.** `status` said to run `site recover` or `desktop recover`, and the command changed nothing or was refused:

| State | What the alarm says now |
|---|---|
| A failover had its leave, and waited to read a node that is up | To look at that node, or stop its daemon |
| A desktop had no replica, during a review or in protocol version 2 | What must come first |
| A rotten block had been given up, or its desktop was failing over | What it waits for |
| A lost desktop's recovery waited for its registrar | That it does |
| The site had no quorum, and the only stopped node had no vote | To check the network and the logs |

**Cause.** The advice went by the trouble alone.

**Fix.** It also goes by what has been ordered, and by the command's own conditions.

**Cost.** None.

**Test.** `survey_test.go` in `internal/api`.
