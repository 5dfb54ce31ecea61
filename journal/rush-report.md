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

## The report's finer rules

| Column | Meaning |
|---|---|
| `MOVES`, `ON TIME`, `MEDIAN WAIT` | The moves that crossed the link in that direction. Each move crosses two links, so a low share alone does not say which is at fault. |
| `MADE LATE` | The late moves that are this link's fault. Each counts against whichever of its two links was full of moves and users while it waited, unless it was [mostly held up by something else](../docs/rush.md#where-a-moves-time-went). A refused move counts only if it could not converge. **The link with the most is the one to upgrade.** |
| `LONGEST QUEUE` | The most moves that had bytes to send at once. |
| `CAPACITY` | What the link can carry for Driftdesk, after packets' headers and other traffic. If that changed, it is the median while the link was full. |
| `FULL FOR` | How long it carried over four fifths of that. Copying ahead uses all the spare time that it can, so a full link does not mean that moves were late. |
| `FOR MOVES`, `AHEAD`, `FOR USERS` | The bytes for requested moves, for copying ahead, and those reserved for users whose desktop was at another site. |

For each link that made moves late, a line gives the least capacity that would have carried what its moves sent by their due times. It appears once the late moves have ended, unless one could not converge, and leaves no room for users or copying ahead.

A move that was replaced or called off before it had sent anything may have no parts. So may one whose host died just after that. One that goes on after its desktop has stopped or rebooted counts its bytes from then.

- The moves come from each site's [history](../docs/monitoring.md#events), which holds about two days of a busy site. The commands say so if it does not reach back to `--since`.
- A site keeps its link's load for the last 2,880 minutes in which the link was in use. It is sampled four times a second, and is up to 5 s behind.
- An arrival is recorded at its destination, and any other move at its source. If a site does not answer, or was declared lost after `--since`, its records are missing, it is named, and the exit code is 4.
