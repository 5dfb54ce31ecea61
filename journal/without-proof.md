# Without proof, set aside or suspend

**The problem.** Six open bugs had one shape. A node had a sign and no proof, and either trusted what it found, or did something that could not be undone.

| The sign | What it did | What it does now |
|---|---|---|
| Segments under a rewrite that has no basis | Took them for a crash's leftovers, and could open a mixture of two stores | Calls the store damaged, which sets it aside |
| A ledger with no label | Opened it, even another cluster's | Keeps it as `ledger.unusable`, if the folder has had a label |
| A layer on an old list of erased ones | Erased a replaced image at the next restart | Leaves it to collection |
| Files that were copied, at an only site | Revoked every token, also after a `chown`, and told sites that it found later | Suspends them there, until `site confirm` |
| The same | Went on obeying operators who had been revoked | Waits for somebody at the machine, if the keys were copied too |

## Options that were turned down

- **Telling a `chown` from a restore in place.** Both leave the same inode and a later time of change.
- **Lifting the suspension when another site answers.** A site that has only just joined answers too, and knows nothing.
- **Taking the tokens out of the records, and putting them back.** A dropped token is remembered in its user's record, and putting it back must respect every order since. A list beside the records needs neither. In return their desktops cannot leave, and no new site is invited, until the operator has spoken.
- **Holding operators back at every sign.** Credentials are revoked in the roster, which `node backup` leaves out, so the usual restore revives none. The runbooks for it need `site recover` and `desktop export`. So the keys' folder gets a replica's imprint, which only narrows the sign. Keys that an earlier release used have none, and count as copied once the replicas show a restore.
- **Waiting for the replicas' sign before holding operators back.** It comes seconds after the start, in which a revoked admin could issue a token. So a node whose keys are a copy holds orders from its start, until its desktops have hosts again.
- **Keeping the old list of erased layers for ledgers that began in version 5.** No snapshot says in which version its ledger began.

## Costs

- A replica that 044f7a6 left in the middle of a rewrite is copied again.
- A private layer that was erased before the upgrade, and that a backup brings back, stays until it is collected.
- After a `chown` of an only site whose daemons are stopped, users wait for an operator.

`TestRandomRestoresOfTheOnlySiteReviveNoTokenAndMereCopiesEndNone` mixes restores, mere copies, power cuts, revocations and true answers. Its first model was wrong in 2 seeds of 100: a token that is issued between a restore and a later copy ends with the rest, since the operator has one word for both.
