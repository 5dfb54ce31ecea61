# Arrivals are given to a node that will not pause

**Open.** It has no test.

**Found by** [the first run of 50,000 desktops](../fleet-again.md#slow-moves). For two minutes, moves to one of a site's four nodes mostly took 4 to 7 s, and those to the others about one.

**Cause.** A node begins no pause while its timers are late enough to endanger a freeze (`Agent.Steady`). Placement avoids only a node that is ailing, and that takes far later timers. A node between the two limits gets its full share of arrivals, and a retry goes to it again.

**Cost.** Only time. The desktop runs on at its source.

**What might mend it.** A retry after that refusal could be placed anew. Lowering the limit for ailing is simpler, but an ailment that lasts drains the node, which adds load in a rush. Neither was built.
