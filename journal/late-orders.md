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

## Which order refuses which

These passages were taken from the manual for release 6.

| The late order | Is refused, with exit code 3, after |
|---|---|
| `desktop create`, `import` | Another desktop has had the name, and has been erased |
| `delete`, `restore`, `erase` | Any order but `prepare` and `token issue` |
| `stop` | `delete`, `restore`, `start`, `assign` or `move` |
| `start` | `delete`, `restore` or `stop` |
| `snapshot rollback` | `delete`, `restore`, `assign` or another rollback |
| `set` | `delete`, `restore` or another `set` |
| `assign`, `prepare`, `token issue`, `move` | `delete`, `restore` or `assign`. `token issue` is also refused after `token revoke` of all that user's tokens |
| `pin`, `unpin`, a new commute, `move cancel` | `delete`, `restore`, `assign`, or another order of its own kind |
| `moves pause`, `moves resume` | Another of these. If no site answered both commands within a second, the pause wins, or else is refused to its command |
| `drain`, `undrain`, `node remove` | Another of these for the same node or site |
| `operator issue` | `operator revoke` of that operator |
| `site uplink`, `roster readdress` | Another for the same site or node |
| `settings set`, `settings unset` | Another for the same key and site |
| `image import`, `stack`, `push`, `rm` | Another of these for that name at that site. An import counts from when it began |

A late `move` ends as superseded after a later one. Of two that cross, so that neither command saw the other, the second to arrive does.
