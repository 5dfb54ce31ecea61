# Checking all of the memory in a pause

The cutover's checksum is of a tree that follows the dirty-page tracker. To be exact, the source must read every page while the desktop is still, and READY is due 250 ms into the pause.

| How | One core, 256 MiB | Why, or why not |
|---|---|---|
| SHA-256 of each page | 100 to 134 ms | With a round trip of 80 ms, that leaves no slack |
| Compare with a copy | Not measured | It doubles the RAM, as the comparing tracker does |
| **A 64-bit XXH3 of each page, noted whenever it is hashed** | 19 to 33 ms, and 93 ms with the race detector | 8 bytes a page. A page that differs is hashed and sent, so a missed write costs no move |

The figures are from `go test ./internal/host/machine -bench .` on a shared EPYC of 32 cores, at a load of up to 62. In real moves there, the check took 37 to 51 ms, and the median freeze on loopback rose from 23 to 71 ms.

The check could run while the last delta travels, and hold only RELEASE. That would hide it in the round trip, but a find would cost the attempt, and it is a new rule of ownership. It was not tried.

## When it does not fit

8 GiB take a core about a second. Refusing those moves would refuse every real desktop, against a fault that has never been seen unless it was planted.
So they are checked while they run, from when the destination begins to load, and again after each rest of a second or of four times the check. No attempt opens before one check has ended.
The last one's time is the forecast for the pause, which has its own if that is under 100 ms and fits.

A desktop of up to 256 MiB is checked in the pause whatever the forecast, since on crowded cores that errs long: the pause runs at a higher priority. If the check never fits, the move is refused after 20 pauses.

## Who remembers an unverified move

| Option | Ledger entries a move | |
|---|---|---|
| The source owes each match, as it does a mismatch | 3 | A source that dies owes nothing, so the destination needs a record anyway |
| **The attempt marks the move, and the desktop's site asks** | 0 if the pause checked, or else 1 | The mark travels with the desktop, and whatever is lost leaves it standing |

The first version had no answer for "cannot tell". The simulation failed it for asking for ever.
