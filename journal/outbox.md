# One outbox

**The problem.** "Tell a site until it confirms" was written six times: verdicts, notices, revocations, pauses, purges and mismatches. They had five timers and four ways to choose a node, and each had to get a change of leader right.
The sixth was the cheapest to write, kept its list in memory, and [lost it](bugs/wrong-memory-runs-on.md). Users' records would have been the seventh.

| Option | Why, or why not |
|---|---|
| One queue of encoded messages in the ledger, with one command to confirm | It looks like the real cure, and is not. Old ledgers must replay to the same state for ever, so the six fields and their commands would stay beside it. And a debt is no frozen message: a notice says where the desktop is now, a held desktop's must wait, a surrender cancels it, a sweep ages, and `misplaced`, `Verdict` and the API read the debts as facts. A queue would need a hook for each |
| **The debts stay beside their facts, and one component delivers them** | No stored byte and no message changes, so version 3 nodes are told as before. A subject gives a function from the ledger to letters, of about six lines |

`control/outbox` has the timers, the back-off, the turn through a site's nodes and the change of leader. A letter is known by what it is about, so news goes out at once to a site that has long been silent, and a change to the record that is no news repeats nothing.
Before, each edit of a desktop's record sent all its verdicts and notices again, and a revocation waited a second for its first try.

**What it does not take.** Questions that keep state between their answers stay with their askers: claims, inquiries, name syncs and twins.
