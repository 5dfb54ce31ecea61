# The promise checker: what counts as evidence, and what a fault may excuse

Most of these choices were made from the rules, before a node existed to run against. [lab-faults.md](lab-faults.md) has what real nodes then showed.

## Unanswered writes end at the fence

The usual way to give Porcupine a write that was never answered is to let it return at infinity. That accepts a stale owner's
write that lands long after a failover, which is the very bug that fencing exists to prevent. So each block is a nondeterministic
register: an unanswered write may or may not happen, and its window closes when the desktop first runs in a later epoch.
The test "an unanswered write lands after the fence" holds that case.

An acknowledgement that arrives after the fence is not a violation. A stopped process can find one waiting in its socket.
Only a write that was *sent* after the fence, and acknowledged, is.

## A fault excuses little

"Any fault in force" would excuse almost every stop in `faults.toml`, where one nearly always is. The checker asks that the fault
hit the node that owned the desktop, and began before the stop had reached 500 ms. Two cases needed more:

- A destination can own a desktop and die before running it. The desktop's own reports still show this: the held process hangs up
  without having started, and the next run is at that site. If the next run is back at the source, a fault on the destination excuses nothing.
- A site that was isolated before the pause cannot have delivered READY, so a long freeze then is a violation and not "in doubt".

A killed desktop reports nothing at its end, and idle ones report once a second. Timing its outage from the last report would add
up to a second at random, so it runs from the fault's start. The price is that a stall in that last second goes unseen.

## A pause that becomes an outage

At first such a stop went only under `outages`. A move that arrived by it then had no pause, which `score.py` counts as a miss, though
the product had done just what the rules allow. The format has two sentences on this. `pauses_ms` has "one entry for each attempt that
paused", with no exception. And a stop goes under `outages` instead "only where the lab's own fault log explains it".

| The entry in `pauses_ms` | Against it |
|---|---|
| None | Breaks the first sentence. |
| The whole stop | Breaks the second, and calls an allowed wait of 4 s a broken freeze. |
| 500, or the forecast | Not a measurement. |
| From the pause to the fault's start | Shorter than the freeze would have been. |

The last keeps both sentences: no fault explains what came before it, so that part stays a pause, and both its ends are measured.
It is 0 if the fault was in force already. I had turned it down because it lowers the percentiles, and in `score.py` it still can, by
one short entry for each such fault. So nothing else is shortened: the outage keeps the whole stop, the move repeats it as `outage_ms`,
and the summary leaves the move out of its freeze figures. Among 55 faults aimed at cutovers this happened 6 times, with entries of
8 to 133 ms for stops of 4.2 to 5.2 s.

Since the entry is short, the excuse had to be tight. A fault used to explain any stop that began on its node up to 3 s after it
ended. That no longer covers a freeze, unless the desktop rebooted.

## Cost

`go test -bench . ./internal/lab/check` took 0.42 s for a 128 MiB overlay that is written once and read once, 13 µs a block, on a
32-core Xeon VM that was busy with builds. Desktops are checked in parallel, so there is no shortcut for blocks with simple histories.
Heartbeats are not stored. Against an in-memory cluster on a virtual clock, `northlake.toml` (12,000 desktops, 3,000 moves, no disk
traffic) took the runner and the checker 2 s.

## Which check covers which promise

| Promise | Model | Simulation | Checker |
|---|---|---|---|
| One owner | C1, C2 | At every start of a process and every acknowledgement | `one-owner`, `epochs-rise`, `stale-write` |
| No lost write | C3, for one write | At every read, and on every replica at the end | `linearizable` (Porcupine), `read-back` |
| Same state | No stale image runs | No stale image runs. The transfer is a model | `same-state` (each side's own full hash), `continuity` |
| Short freeze | No | In scripts and rounds with one fault | `freeze` |
| Connections | No | No | `stream`, `stale-output`, `connection`, `user-wait`, in the lab's runs |
| Saved notes, revocation | No | No | No. The audit checks them, and the other promises [with some gaps](final-check.md#promises-that-the-audit-does-not-reach). It sees a stale owner's write only by its effect |
| Restorable, erasure | No | No desktop ends early, a restored disk is read back, and no copy is left unlisted | No. Tests on real nodes search their files |
| Mixed versions | No | No | No. The ledger's tests run two versions on one log, and the audit two releases under faults |
| A lost site | `recovery.pml`: 413,064 states, and a counterexample for each of nine removed rules | A quarter of the seeds end in a power cut, the loss of two voters or the loss of a site, with the three recovery commands given late and repeatedly under faults. Scripts add a site that returns | No. Tests on real nodes compare the disk |
| Moves arrive | No | Within 8 s, while a node is off the WAN, has lost a neighbour or is being repaired. The scheduler is not simulated | No. Tests on real nodes have those cuts |
| Recovery | C5, without time | All is repaired within 30 s of the last fault's end | `keeps-running` |
