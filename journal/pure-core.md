# One pure package for every decision

## The problem

At 5ede9da the decisions about a move were spread through the code that carried them out. `precopy` was one package for both ends of a transfer,
the schedule lived with its sockets, and each read the wall clock. The only way to learn what a change did to the share on time was a run of 13 to 58 minutes.
So the policy had been tuned to one load, and nobody had seen that a tenth more commuters took it from 97% to 73%.

## The options

| Option | Why not |
|---|---|
| A model beside the product, in Python | It found the cliff. But a policy that wins there must be written again in Go, and the two then drift apart. |
| The real daemons on a fake clock | Every page would still be written, hashed and encoded. A true-size week is petabytes. |
| State machines that take the time as an argument | Chosen. Nodes and the simulator call the same code, and only the desktops and links are modelled. |

The first two were weighed and not built.

## What was done

The packages were first grouped into twelve folders by subject (49321a3), and the private names were replaced by the field's (b58d90b). Both are moves and renames only,
so that the next commits could be read. Then `precopy` was split by role (9660715), and the decisions moved to `internal/policy` (8351c42).
That package has no goroutine, socket or clock, and a test keeps it so. Its constants are in one file, each with its reason.

Constants of the user's day have a type of their own, which cannot be used without the scenario's `time_scale`.
Before, a page's history was forgotten after ten minutes at any scale. That is most of a lab workday and 2% of a real one, so the lab had tested a different policy from the one shipped.

## What went wrong

I believed 8351c42 changed no behaviour, and day.toml on a real machine agreed, with 97.7%. It had lost two rules all the same:
a refresh that has begun keeps its place in the queue, and a move near the head of the queue opens its session early. Neither matters on a link with room.
I found them only because the simulator gave 51.5% and 30.2% for the two crowded days, where the release had measured 59.3% and 39.3% (`day-simulator.md`).
A run at the assumed load is a poor test of a refactoring of the schedule.
