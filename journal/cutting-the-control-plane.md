# Cutting the control plane by subject

## The problem

Every fix of the last release had added a field or a method to `site.Agent`. Eleven types embedded it, so any of 55 files could reach any of its state, and nothing showed which did.
The code that decides what a recovery gives up was in `api`, between calls to other nodes, and the simulation's operator had a hand-written imitation of it. Three sets of fixes were waiting for these same files.

| Without tests | bd0bd81 | After |
|---|---|---|
| Types that embed `*Agent` | 11 | 0. Five name it in a field |
| Fields and methods of `Agent` | 46, 137 | 39, 90 |
| Files and lines of `site` | 55, 7,288 | 40, 4,356 |
| Lines of `copies`, `directory`, `access` and `recovery` | | 2,077, 1,102, 681 and 747 |
| Fields directly in `ledger.Desktop` | 49 | 14, and 7 groups |
| Lines outside the ledger that ask for a version below 4 | 40 | 9 |

The second column has the fixes that landed meanwhile, so it overstates what moved.

## The order

1. **Name the agent.** A 40-line program on `go/types` turned each promoted use into `x.agent.y`: 512 lines in 38 files. Alone it gains nothing but the list of what each file needs, from which the ports were read off.
2. **One script for each package.** Each was run again on the newest code just before it landed, in place of merging a moved file by hand.
3. **Delete before moving.** The directory lost its code for protocol 2 first.

## The ports

| Option | Verdict |
|---|---|
| One interface for each package with all that it had used | `copies` alone would have had some twenty methods and the agent's configuration: `Agent` by another name |
| Functions in a `Config`, as `replica` has | Good for a few. It would have repeated the same six in every package |
| `port.Node` with the six that all need, and a small interface for the rest | Chosen. The rest is 1 method for `access`, 1 for `directory` and 5 for its `Standing`, 4 for `copies` and 7 for each desktop's `Holding` |

The replica's opening and closing went to `copies`, though the first plan left it in `site`. Whether a folder is deleted or set aside is decided as its replica closes, and two packages would have shared that.
A name's claim, twins and doubt went to `directory.Questions`, but the site's task still times their repeats, since a second alarm would have changed every trace.
What is left in `site` still shares the agent: the lease, boots, cutovers and failovers of one `desktop`, which are one state machine.

## Proof that code only moved

The simulation was built with an overlay that hashes each world's trace, with addresses masked and the new packages' names read as `site`. Each commit was compared with its parent.

| Step | 200 random seeds | All worlds of the tests |
|---|---|---|
| Naming the agent | Same | Not compared |
| `copies` | Same | 38 of 2,037 differ |
| `access` | Same | 38 of 2,037 differ |
| `directory` | Same | 73 of 2,192 differ, and none in its number of lines |
| The groups of `Desktop` | Same, as are the pinned replays of stored ledgers | Not compared |
| Splitting `agent.go` | Same | Not compared |

Two runs of the unchanged code differ in 37 of 2,037. My first guess was printed pointers, and masking those changed nothing. Every difference that I then read was a token's ID, which scripted tests draw from `crypto/rand`.

## Protocols 1 and 2

No node of this release talks to one, but a ledger can still be in their versions: until each of its nodes has started on this release, or been declared lost.

| Option | Verdict |
|---|---|
| A daemon does nothing until its ledger has version 3 | To declare a node lost takes a lease and the failure detector, so a site with a dead node could never leave that state |
| Raise the version without the absent nodes | A node of bd0bd81 in the same site would replay that entry differently |
| Daemons act as in version 3, and the ledger refuses what it does not know | Chosen. It had that refusal already, and names the nodes that it waits for |

One refused command, the report of what is set aside, would have been repeated without a pause, and now waits for its alarm.
Some tests of the version stay, since there an old ledger would not refuse but do something else: a cutover onto two replicas, marks that an old daemon never left, the recovery of a deleted desktop, the loss of a site by hearsay, and keys for admins.
So does the old command that declares a node lost, which is the way out.

I expected a site of old data with a dead node to run its desktops meanwhile. It has no quorum after a cold start (L3), in any version. `site recover` gives it one, and then cannot free its failovers, which the old `Salvage` did. `site declare-lost` does.
`TestAnOldLedgerIsUpgradedOnceItsDeadNodeIsLost` goes that way with the archives of 5ede9da and cf2d4c0.

## Recoveries

`control/recovery` has the plans as functions of a state and of other sites' reports. About half of the 1,500 lines moved. The rest call other nodes, dial silent ones, and remember what an operator has read.
It has types of its own for the reports, since `control` may not import the API's, which costs 50 lines of conversion.

The simulation's operator now follows `PlanRestart`, `PlanRepairs` and the list of lost desktops. It does not yet read the plans of `declare-lost`, or accept a lost block or the loss of every copy. Two things came of it:

- **The imitation had never told a restart which desktops had moved.** With the real plan, 4 worlds failed: a power cut in a cutover and then `site recover` sets the source's copies aside as `stale`, under an alarm, where an ordinary verdict would have kept them as a standby. Nothing is lost and the plan says so, so the check now allows it for those desktops alone. It is a nuisance that could be removed.
- **A desktop may now lose writes only if a plan named it.** With that risk taken out of the plans, 1,500 random seeds still passed: they lose a majority at rest, when no replica lags. `TestAPlanNamesTheDesktopThatLosesWrites` makes one lag, and fails without it.

## The record

Ownership stayed in `Desktop` itself, since nearly every rule reads it. The other fields are in six new groups, beside `History`. CBOR flattens them and sorts the keys, so no byte changed. It would silently drop two fields of one name, which a test now forbids.
Each group's invariant was first written as a check in the simulation, and held for 3,000 seeds. They are weak: most rules are about what a command may change, and not about one state.

## Libraries

`api.race` is now a call of `parallel.Race`. `memo` stays, with one map in place of two: `expirable` of golang-lru 2.0.7 starts a goroutine that nothing can end.
