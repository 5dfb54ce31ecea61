# A copy of the leader stopped its site's ledger

**How it showed.** A copy of the leader's keys and data was started at another address. The site recorded nothing, and failed nothing over, for as long as the copy ran.

**Cause.** The copy takes a census for ever, since the answers go to the real node. Each census made the others drop the leader's entries, by the fix of [late-entries-wedge-voter](late-entries-wedge-voter.md). Its heartbeats still passed, so nobody stood for election.

**Fix.** They drop its heartbeats and its answers to barriers too. The site elects a leader within the lease, and the real node follows that, or leads again in a later term.
A retirement is kept for each asking daemon. With one for each node, two copies would take turns to raise it to the present term, and the real node could never lead.

The real node sees answers to a census that it has not taken, and after 3 s raises an alarm.

**Turned down.** Not renewing a retirement for the same daemon. That leaves two seconds with no entries, which is a whole lease, and the later answers to an honest census would lose their protection.

**Cost.** One election. A ledger that `site recover` has left with one voter has nobody else to elect, so a copy of that voter still holds its other nodes up.

**Test.** `TestCopiesOfALeaderStopNoLogAndNoLease`.
