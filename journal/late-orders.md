# Orders that arrive late

`desktop delete d --keep 0` exited 4 while the path from its node to the host was cut. The operator deleted, restored and started `d` through another node.
When the path healed, the old call arrived and erased the running desktop. [deletion.md](deletion.md) had given orders an ID and an epoch, but the host filled
both in as it handled the call. That guarded the last step, from the host into its ledger, and none before. Only the sender knows what it meant.

## What to bind an order to

| Option | Why not, or why |
|---|---|
| A deadline in the order | Clocks would decide whether a disk is erased, and the operator's next command can come before any deadline. |
| The epoch | A failover or a drain takes a new one and should cancel nothing. A pin or an assignment takes none and should. |
| One counter, compared and set | The simplest. But a user's client asks for moves unattended, so an operator's pin would fail at random, and of 100 requests at once 99 would. Looking again and retrying brings the fault back whenever the sender is still waiting. |
| A ticket from the ledger for each order, the highest winning | Exact, and doubles the entries that a rush of requests writes. |
| The latest order for each aspect of a desktop | Built. Six aspects, and a table of what each order depends on. Orders that have nothing to do with each other cross freely. |

The price is one more call before each order, a read that the host answers from memory, and about 50 bytes of record for each aspect that has been changed.

Three details came from walking through cases:

- **A repeat must not be overtaken by itself.** The answer to a stop is lost, and the client sends it again with the old revision. Order IDs would solve that, and every API caller would have to make them.
  The record keeps a hash of the order's event instead, so the same order twice, from anyone, succeeds and acts once.
- **An order that changes nothing still counts.** After an unanswered stop, an operator starts the desktop to be sure. It runs already, and without a mark the stop would still land.
- **Moves cross.** Two requests with the same revision are told apart by the time of their looks, by the host's clock. A wrong clock then costs one move, and only for this aspect is a clock asked.
  The loser is recorded as superseded and not refused, since callers already handle that.

A ledger keeps revisions only from protocol version 2. The trap there was a desktop that brings its marks into a half-upgraded site: new nodes would keep them and old ones drop them, and after the upgrade the two would
refuse different orders. `Accept` drops them on every node.

## Siblings

- A repeated `CreateDesktop` assigned its user again, after the desktop had been given to someone else. Its assignment is now bound to revision 0.
- `disk serve` dials again by name, so after an erasure its writes could go to the name's next desktop.
- `move cancel` without an ID cancelled whichever move was the latest when it arrived.

## Requests that were accepted and then not found

A record kept 12 moves, so the thirteenth request pushed out one whose caller had yet to watch it. The site's events have the outcome, but only as text, and at a site that the desktop may have left.
A record now also keeps every move that ended in the last minute, and refuses the 257th, so that no request is taken that could not be answered.

## Orders for sites, nodes, images and names

The first version bound only desktops' orders. Then the audit saw a pause come back after its resume, and the stopgap for that, a list of pauses already obeyed, helped only a second copy of an answered order.
The same marks and the same two comparisons now serve a site's settings. The revision of a site is its ledger's index, read after a barrier, so there is no counter to keep.

| Hard case | Options | Chosen |
|---|---|---|
| A pause for a site that cannot be reached has nothing to see | Refuse it, which takes away the pause that an operator needs most. Or rank every pause by clocks, as before | Clocks decide only if one of the two senders could not reach the site. The order that another site passes on goes through the same code. The look costs a pause at most a second |
| A late `create`, after the name was used and erased at another site | A mark at the creating site misses it, since that site never hears. A check before proposing leaves the ledger's queue open. A new field in the claim that goes to the registrar changes a message | The sender reads the name's epoch at its registrar, and the creating site gives back a grant that is later than expected. The price is that a create now fails while the registrar is cut off, where it used to wait in the ledger |
| A late revocation of all a user's tokens | Refusing it would leave a stolen token alive | It ends what had been issued when its sender looked. A prompt one still ends everything, so that a wrong clock cannot spare a token |
| A late push, after the source was imported again | Checking only the targets would push an image that nobody chose | The source is checked as well |
| Marks of images that come and go | One for each name grows with every `desktop import` | 256 are kept, and the newest that was dropped stands in for the rest |

The roster is no ledger, but its entries have times that only rise, and those serve for `readdress` and `operator revoke`. The last step of `node remove` checks that the removal still stands.

A proxy that held a command's order back, after its look, showed all five kinds that were tried taking effect late on 8a966ab: a pause, a drain, an uplink's rate, `image rm` and a create. None does now.

## Two answers that the audit doubted

The runs' logs were gone, so these come from the code and from reproductions.

- **Arrived, and then in its cutover again.** The source waits a second for the verdict before it answers. It skipped the wait if the host was down and the answering node's ledger lagged behind the attempt, which is fixed.
  After the second it showed a plain cutover. It cannot know better, and refusing to answer would hide the one state that an operator must see. So the move is now marked as in doubt, with a reason that says it may have arrived.
- **A stopped desktop began or stopped moving across a delayed start or stop.** Neither order touches a move in the ledger. But a drain moves stopped desktops too, which I confirmed on a cluster, and the audit counted any move as an order's work.

## Left out

A late `token issue` or `operator issue` lists a token that nobody holds, since its only copy was in the command that gave up. `declare-lost`, `site recover` and `expel` have no later order to undo.

## Release 7: an order with no guard does not compile

Release 6 added eight orders and put two of them in the switch that gave each its aspect. The switch's default left no mark, so a late deletion erased a desktop after a rollback, and late bookings undid later ones.
A test that gives every pair of 25 orders in the wrong order failed on 22 pairs. The test before it listed 22 cases by hand, and passed.

| Option | Why not, or why |
|---|---|
| Add the cases to the switch | The next order would be forgotten in the same way. |
| Every order depends on every aspect | That is the single counter again, and a user's client would make operators' orders fail at random. |
| A method on the command, which `local.Change` requires | Built. A deletion depends on all aspects but three, so a new aspect protects its desktop unasked. The manual's table is made from these methods. |

- **One order, one mark.** `stay-awake` also wakes, and at first it was to mark the power too. Letting the orders that cut power depend on its aspect says the same, and a repeat still has one mark to look at.
- **Snapshots are in no ledger,** so a take and a deletion write an entry that is only a mark. They have an aspect each. With one, two takes at once would have refused each other.
- **A trap:** the mark of a take first had the snapshot's name. The ledger takes an order with the same words for a repeat and lets it pass, which is harmless only when the ledger is what acts. A late `take s` would have passed as a repeat of the later `take s`. The mark has the ID.
- **A user's start of a desktop that runs** has to call off their own late `sleep`. As a mark of the power it would have let a user call off an operator's `stop`, which waits a minute for the guest. It has an aspect on which only sleep depends.
- **`site confirm`** cannot go by the ledger's index alone, since the next restore sets that back. Its revision has the date of the sign that it answers.
- **`desktop choose`** reads its revision from the site that is chosen, since a look by name may find the twin.

The price is one entry for each named snapshot and deletion, which also wait for a cutover to end, and up to eight more marks in a record. Of two bookings for one desktop that cross, the second is now refused.
