# Explaining a rush

## The problem

Tried as an operator would, nothing could say what share of a morning's moves had been on time, why one user had waited, or which link was short.
The only figures were a histogram of durations and the last second's load.

## Where the moves come from

| Option | Why not, or why |
|---|---|
| Each desktop's own last 12 moves | They travel with the desktop and go when it is erased, so a past morning's share would change. A busy user pushes them out in a day. |
| A new table in the ledger | It would repeat the events, and be empty after an upgrade. |
| The events | Chosen. Each move's end is already recorded exactly once, at one site. They gained the user and the timeline, and the route is read back from the text, so events of the last release count too. |

Sites send whole moves to the node that was asked, which adds them up. Histograms would be smaller, but percentiles would be approximate, and a move that both its ends tell of
could not be dropped. The price is a few hundred bytes a move before compression, which is why the console asks only every 20 s.

## Where the links' load comes from

I first meant to keep it in the leader's memory. But the mornings that most need explaining are those in which a node failed or was upgraded.
So it is in the ledger: at most one small entry in 5 s, and none while the link is idle. It is sampled from the scheduler's own average, and not counted at the socket.
On a lab run of 20 first visits over 20 Mbit/s, the report gave 103 MiB for moves, and the shaper counted 113 MiB with headers and parity.
The report's longest wait was 41.5 s, as was the lab's in the same scenario.

## Which link is to blame

Load does not answer that, since copying ahead fills any link that it can. Nor does the share on time of a link's moves: in that run both suburbs showed 40%, with links four fifths idle.
Only the sender knows which of its two schedulers kept it waiting. It now says so, and the report counts late moves by that: 12 for downtown, and none for the suburbs.

## The console's clicks

Cancel acted at once, in a list that was drawn again every few seconds, so it could hit the row that had just moved up. Asking first is needed but not enough, since people confirm what they expect to see.
Freezing the page under the pointer would leave a wall screen stale. So rows keep their places only while the pointer has moved in the last 10 s, and a click is dropped
if a drawing changed its target. The second rule also covers what the first cannot, such as a notice that pushes the whole table down.
