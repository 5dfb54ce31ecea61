# Going on without a lease

## The problem

[A tester](cuts-tested.md) ran a desktop twice with two true words. Site a lost its WAN and its power. An admin elsewhere said `--switched-off`, and recovered a desktop. The power came back, and a's helpdesk said `--not-restored`, which also waived a's lease. Both copies ran until the first contact.

Reading for the fix found two more ways, neither of which needs a false word:

- The waiver had no end. A site that had one ran on for ever, while the others declared it lost, waited out the lease and recovered.
- The waiver was in the ledger, so it outlasted a power cut. `--switched-off` relies on leases that die with the power.

The first answer had been to widen what `--not-restored` means, in the manual and the alarms. But a helpdesk that reads "not restored" answers that question.

## What cannot be had

After its power returns, a holds the same bytes whether or not it has been declared lost. So it needs some news from outside, or one side must give something up for good.

| Option | Why not |
|---|---|
| a never goes on without the WAN | Sound, and the simplest. But a power cut and a WAN cut often have one cause, and users would wait for the carrier |
| The others never recover at once | `--switched-off` would then mean a week's wait, for a site that has burnt down |
| a runs its desktops as copies, with no outward network, and they become the originals at contact if nothing was recovered | Its user still works in one copy while the other runs under the same name and tokens, which is running twice. It also needs a second kind of running desktop, and every ordinary power cut would cost users their network |
| `--switched-off` promises that the site stays off | It is a promise about the future and about other people. The power company did not give it |
| **A word of its own, `--not-lost`** | Chosen. It is the missing news, it can be had by telephone, and it is false in the story |

## A waiver is a lease that somebody has fetched

A lease says that at the time of asking its grantor had not lost the site. The word says just the same, so it gets the same treatment (R14), and is a statement about the present alone:

- It runs for one `site_lease`, from when the order was bound to its plan. An order that comes too late for that is refused.
- It is kept in memory and in `run_dir`, and shared among neighbours. So it outlasts daemons, and ends with the power.
- The grantors wait a whole lease from the declaration. They used to count from their last grant, but they do not know of a waiver.

I had thought that a waiver could end only by a clock that outlasts a power cut, counting from the last contact. Counting from the word, and ending at a power cut, needs none.

`spec/waiver.pml` lets each word be given at any moment at which it is true. It has a counterexample for each of those three rules, for a `--not-restored` that waives, and for a waiver that is longer than the grantor's leases.

The ledger's flag stays. It tells the nodes to ask each other for the waiver, leaves the event, and is cleared at contact. An admin's plain `site recover` no longer waives either: accepting a plan's warning is not a word, and `--any-plan` accepts everything.

## How long it is

At first a waiver lasted for its own site's `site_lease`, and the others waited by theirs. The two differed if the setting was lengthened just as the cut began, if the sites' files differed, or if the others shortened it in their files, which no order announces. The simulation ran a desktop twice in each.

| Option | Why not |
|---|---|
| A fixed length, which every wait covers | A cluster with a lease of a minute would wait a day to recover |
| The operator gives the others' length with the word | It would be one more thing to be true, and they may shorten it a minute later |
| The length that the others last granted, alone | They may shorten theirs after that grant. `BREAK=2` of `spec/promise.pml` |
| **That length as a promise, which binds until the holder has confirmed a shorter one** | Chosen. It replaces two guesses: that a site which has the order has the length, and that one which has granted a lease has heard |

The holder's leader records each promise in its ledger, since a waiver is wanted most after a power cut. A grantor that would wait for less first lets its long leases run out, then puts a nonce in its grants, and lowers its figure once every site has returned that.
Nodes keep the time of the word and not the waiver's end, so that no earlier waiver can come back longer than the ledger now allows.

The model found a fault in my first design. After a restore, any node raises the ledger's figure to the one beside its keys, and the leader's own proposal could land after that and lower it again. A proposal now names the figure that it replaces.

## What it costs

- The helpdesk's one step has a second flag, and needs a telephone call first. If nobody answers, users wait.
- A cut of over a week needs the word again each week, and after each power cut. The alarm says how long is left. With `site_lease = "1m"` a waiver is of little use: whoever wants recovery after a minute cannot also have a site that runs alone for longer.
- A site that has been silent for six days, and is declared lost without `--switched-off`, is waited for for seven more.

## Where nothing is promised

A site of 7abad894 waits from its last grant, and so for no waiver. A ledger that was restored or forced may hold a promise from which its grantor has since been released. Neither can be mended from a site that is cut off.

| Option | Why, or why not |
|---|---|
| The plan asks for a stronger word, and `--not-lost` gives it | This came first. But `--yes` shows the plan only afterwards, so a true `--not-lost` could run a desktop twice |
| Refuse any waiver there | A site that loses its power and its WAN during an upgrade could not go on at all, which 7abad894 allows |
| **Refuse `--not-lost`, and give the stronger word a flag, `--others-wait`** | Chosen. Each flag means one thing, and a desktop runs twice only if a word was false |

The refusal does not ask whether anything waits for a lease. So an operator learns of it from any plan, and the test on real processes can wait for the promises before it cuts a site off. An order that would force the ledger is refused before it does.
`--others-wait` is a promise about the future, which was turned down above for `--switched-off`. Here it is made by the only people who could break it.

## What is left

- A ledger in protocol version 5 has nodes that know only the flag, so its waiver has no end. It ends at the upgrade, since the new daemons have none in memory.
- In a cluster of two, declaring the other site lost also ends the need for its lease. That is a word too, and a false one if the other is on.

## Tests

`TestAWaiverThatNoSiteMayWaitOutNeedsTheStrongerWord` has the refusal. `TestTrueWordsAtBothEndsOfACutRunNoDesktopTwice`, `TestARecoveryWaitsOutAWaiverOfWhichItKnowsNothing` and `TestAWaiverOutlastsTheDaemonsAndEndsUnlessItIsRepeated` are in the simulation.
`TestACutOffSiteKeepsItsLeaseThroughItsDaemonsRestartAndNotThroughAPowerCut` gives the commands on real processes.

Counting from the loss showed a fault that the old shortcut had hidden: a node began its count at its next lease, and not when it applied the loss. Machines that stood still just then lost that time.
