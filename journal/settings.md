# Settings that must agree

**The problem.** The manual said "give every node the same" of six keys, and nothing checked it. A node that joined had the defaults, so a guest that moved there [lost its servers](bugs/new-node-has-other-guest-policy.md), or gained the Internet.
`failover_after` and `no_rebalance` were those of whichever node led. A change meant a restart of every daemon. The snapshots' schedule had the same fault, and there a node with smaller numbers deletes data.
The goal for off-site copies was in the ledger, but a site that was new or cut off did not get it.

Nothing here was chosen by measurement. Each choice is by the faults that it must outlast.

## How an order reaches every site

| Option | Why not |
|---|---|
| In the roster, which is gossiped already | It needs a signer, so a site that is cut off could change nothing. Nodes of one site would also differ for a while |
| As a pause does: the sites that heard record a debt to those that did not | A new site is owed nothing, and a restored one has been paid. Both would run on defaults, with no word |
| Each site keeps only the orders for itself and the cluster | An order for a silent site would die with the one site that took it |
| **Every site keeps every order, and leaders compare digests** | Chosen |

The latest order for each key and site wins, so orders may come by any way and in any order. A withdrawal is an order with no value, and stays.
An order's date is after all that its giver's revision saw, so a wrong clock cannot make a later order lose. It has its own kind of revision: had it shared that of pauses, one order from a clock that was years ahead would have had every later pause refused for its date.

A leader compares after each change and once a minute. Any node also does on hearing a name sync, which a site sends as it is founded or restarts. A cluster that has had no order sends nothing, which also left the simulation's seeds as they were.

A warrant with no user used to mean "pause or resume". A setting's warrant would have passed for a resume, and now does not.

## Nodes' files

Files of the release before must keep working, also when an operator edits them all and restarts.

| Option | Why not |
|---|---|
| Read the files once, at the upgrade | A later edit by the old manual would be ignored, and a new cluster has no upgrade |
| The file beats the ledger | "Set once" would mean editing 1,200 files first |
| Follow the files, and go back to the default when none has the key | A site would lose its policy as its nodes were replaced, or when somebody tidied the files. That is the first bug again |
| **Follow the majority of the files that have the key, and keep the value when none has** | Chosen. It costs one line of the changelog: to take a key out no longer undoes it |

The leader waits a second for all reports, unless every node says the same. Without that, the first node to report at an upgrade would rule for a few milliseconds, which is enough to cut guests' connections or give up a week's lease.
The vote is outside `apply`, so its rule can change without a new version. What is carried over does not spread to other sites, since no operator has signed it.

A file that differs raises an alarm, unless an order came after it. Otherwise each `settings set` would leave an alarm for every node until its file was edited.

## The lease

The grantor had a constant length, and four rules leaned on that without saying so.

| Rule | What a change at run time did to it | Now |
|---|---|---|
| Lower the ledger's `Longest` once this leader has led for that long | A leader of long standing lowered it at once, while its long leases ran | It also waits so long from the shortening |
| Grant up to `Longest` | A lowering could be on its way while the length rose again | One change is in flight at a time, and bounds the grants |
| A waiver lasts a lease | A site that is cut off could go by a longer one than the others wait for | `Longest` falls only once every site has the order, and a longer lease is refused unless most sites answer |
| After a restore, the node's file still says how long leases are | The ledger brings the old setting back with the old `Longest` | Each node notes `Longest` beside its keys. That counts for so long, and until every site has been heard |

For the last, to assume the greatest lease after every restart of a site was turned down: a cluster with a short lease would wait for a week after each power cut.
The note does not help if the keys' folders go back too. The same was true of the node's file, and the manual says what to do.

`spec/length.pml` has the rules for the grantor. With the first or the last taken out of the code, the simulation's scripts run a desktop twice.
If a site is cut off in the moment between a lengthening's check and its spreading, its waiver can still be too long. The command then names the sites that have not heard.

A holder gives up what it has beyond a shorter lease, counted from then. Counted from the last renewal, which may be 20 s old, a change to 5 s would have paused a site that was in touch.

**Not done.** A recovery could wait for the shorter lease as soon as the other site had confirmed it. But a node there that is parted from its ledger still offers its neighbours the old leases, and an admin there may lengthen the setting again. So the old length is waited out.

`site_lease` is for the cluster only, since a waiver counts on the others waiting as long. So are the snapshots' keys, since a desktop's host thins its snapshots at every site.

## Left in the files

`uplink_mbit` has its own order, `site uplink`. `time_scale` is for the lab, and too much is worked out from it at the start.
