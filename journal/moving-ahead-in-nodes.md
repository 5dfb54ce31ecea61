# Moving ahead on real nodes

## The problem

The policy says when an idle desktop should go, but the simulator simply knows who is connected, and no node did. A host must know it at the pause, after its daemon's restart and after a failover. The user's habits must also travel with the desktop.

## Choices

None of the options on the right was built. They were turned down by argument.

| Matter | Chosen | Turned down |
|---|---|---|
| Who is connected | The host listens to the packets that it delivers anyway. The ledger gets an entry as a sitting begins and as it ends, and a new host starts from that | Asking the guest, which running guests of the last release cannot answer. A heartbeat in the ledger, for thousands of users |
| A client that falls silent | It counts for 20 minutes more, but its sitting ends at its last packet | Seconds: a cut link would send the desktop away from somebody who is waiting for it |
| The last check | In the agent's own call that pauses | The ledger alone, which takes no entry for a desktop whose attempt is open |
| What calls a move off | One function of the ledger, asked after every edit, before a move begins and for `desktop show` | A line in each of pin, stop, drain, pause and the setting |
| A request for the same site | It replaces the move, and finds all that was sent in the standby | Promoting it in place, which saves one greeting and needs a second way to begin a move |
| A site that refuses | It is remembered from the history, where repeated tries take one place | A table in the daemon, which a restart forgets |
| An older destination | The welcome must repeat the hello's flag | A node's version, which says nothing of its site's ledger |
| A user who finds the desktop there | An event that reads as a skipped move, so lists, reports and metrics all count it | Joining sittings to moves in each of those |
| A wrong guess | Its correction counts only if it is late | Counting it as any move, by which wrong guesses would raise the share |
| Bookings that cross | The last to arrive holds, as for hints | Binding each to a revision, which refuses a desk system's parallel calls for different dates |

## What I got wrong

- Dates were first compared by their noons. A booking made in Auckland could not be cancelled from Chicago. The date's name is now stored too.
- Turning the setting on changed no record, so hosts noticed only at their next review, 15 minutes later.
- Every gateway's site counted as a place of the user. One who merely entered through a third site had the whole desktop copied there. A site now counts only if it is the desktop's, in its commute, or was asked for.
- `omitzero` does not drop a struct that is stored as an array. An empty sitting went into every record, and old ledgers replayed to other snapshots.

## Real against simulated

The files are in `experiments/calendars`. Every run is of seed 1, once, on a shared machine whose load was 10 to 60. Those of the half day had ten cores and a tmpfs.

In nights.toml, real nodes made 28 of the simulator's 29 moves ahead: the same desktops to the same sites, and all but two within 50 true minutes. They made no other, and broke no promise. On time was 96.3% for 98.1%.

month-day.toml did not fit: it filled 63 GB before its day began. With six replicas of each overlay, half of it takes 56 GB.

| half-month-day.toml | Real, % | Simulated | Late mornings and sittings | Late evenings | Never came |
|---|---|---|---|---|---|
| Before moving ahead | 65.1 | 79.5 | 46, and 23 simulated | 5, and 7 | 12 |
| With it | 74.7 | 81.5 | 12, and 3 | 25, and 24 | 0 |
| With a retuned policy, requests that tell of their wait, and the third rule [for slow flows](slow-flows.md) | 68.5 | 84.2 | 11, and 3 | 35, and 20 | 0 |

None had a violation, and the longest freeze of a move ahead was 140 ms.

In the second row the whole gap is nine small moves in the brown-out, whose rate nodes never found. The simulator is told it at once.
In the third, the link carried about as much as in the second, but a dozen evening moves of 1 to 6 MB slipped past their time, and then waited over an hour behind copies. That rule for slow flows proved to have a fault which can do this.
That was not traced further. [The whole day](real-month-day.md) has been run since.

Real and simulated evenings both lose the desktops that were patched or failed over at the office: each lacks 25 to 45 MB, and the link has no room for that all day.
Three differences remain by design. A simulated site has no limit of memory, its dead node has other desktops than the real one, and a real host listens for 3 s before it trusts a silence.

The audit has no moves ahead. Its users never leave, and its 14 minutes are shorter than the rest that a desktop needs. Calendars put such moves under faults, and the lab's checker judges them.

## The rules as they stand

These passages were taken from the manual for release 6.

| It goes | When |
|---|---|
| To work | Its user will next be there with a chance of 50%. It leaves at most nine hours before them, not counting days off, and at least 20 minutes after any use. One that is awake goes later the busier the way back is, or up to a day sooner if the way there is usually 90 minutes behind |
| Home | Its user has disconnected at work, and has probably left. Near their usual time it goes after a minute, and in the middle of the day it waits for hours |
| Back | The chance that its user will come has fallen below 20% |

A move home waits for moves that users have asked for. It goes before copying ahead, unless that would make several others late. A desktop whose user never asks for it at home stays at work.

| `kind` in the API | The move |
|---|---|
| `AHEAD` | Went ahead of its user |
| `FOUND` | Was skipped, since the user found the desktop there |
| `CORRECTION` | Was asked for after a wrong guess |
| `RETREAT` | Went back, since the user had not come |

`rush report` counts the last two as wrong guesses.
