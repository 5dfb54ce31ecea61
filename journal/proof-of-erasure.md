# What may erase a copy

## The problem

Testers of release 6 saw sound sites erase desktops that nobody had deleted, [after two restores](bugs/restore-erases-moved-desktop.md) and [after one](bugs/one-restore-erases-desktops.md). Nodes already deleted a folder only if their ledger had its desktop as erased (D7). The hole was one level up: a ledger could come to that record with no order behind it.

## Every path that removes something, and its proof

A record becomes erased in `bury`, or by learning another site's. `TestOnlyAnOrderBuriesADesktop` reads the ledger's source, and fails on any function that does so and is not listed.

| What makes a desktop erased | The proof |
|---|---|
| `Delete`, `Erase` | An operator's order, for that ID and revision |
| `Attest` | An operator's deletion, whose time two nodes and a countdown have seen run out. A sign of a restore stops the count |
| `recover` with `Discard` | An operator's order, and the registrar's grant |
| `learn`, `EraseAside` | Another site's record of one of those, with the desktop's ID |
| `giveBack` | None. So its news has no ID, and erases nothing. Before version 7 it had the ID |

| What is removed | By | The proof | Without it |
|---|---|---|---|
| A replica or a standby's disk, with its checkpoints | `Folders.remove` and the reaper, in control/copies | `State.Doubts` finds none: that ID is erased, or the ledger gave this node's copy up, in a move, a repair, an eviction or a deletion | Set aside, under an alarm |
| A checkpoint | The next one, in copies/checkpoint.go | That is durable, and descends from it (R8) | Set aside as `later` |
| A copy that is set aside | `asides.spent` | That ID is erased, or the copy was damaged and the disk is whole again | It stays |
| A desktop's snapshots on a node | `album.remove` | That ID is erased, by this ledger's record or the word of a site that has it | They stay |
| One snapshot | A curator's order | An operator's deletion, the schedule, other copies, or a full disk under an alarm | It stays |
| A private layer | `Erasure.Layer` | The record of its desktop has ended at this site | A node keeps it beneath any copy that it has set aside |
| Any other layer | Collection in host/depot | Every site has answered that it needs none | It stays |
| A standby's memory, and saved memory | move/standby and control/saves | The ledger no longer names it | The first is sent again, and the second is void (Z4) |

The reaper used to remove a folder on the strength of an erasure's list of nodes, which a namesake also fills. It relied on the sweep having set such a folder aside first. It now asks `Doubts` itself.

## Options for the grant

A registrar's grant was only a notice that placed the desktop at the site that got it. With no claim, the site gave the name back by burying the desktop.

1. **Mark real grants,** as the testers proposed. It mends both cases, but a real grant is no proof either. A backup may hold a claim that has since been granted. The registrar answers it again, in the epoch of the desktop's latest return, which is later than the claim expected, and that buried it too. A claim that expected no epoch made a blank desktop with the real one's ID, as `TestAClaimInABackupNeitherErasesNorDoublesItsDesktop` showed. A mark would also be missing from the notices of release 6.
2. **Never bury a desktop that has a standby here.** The restored site has forgotten its standbys, and the harm is at the others.
3. **Seek every desktop that has no claim.** That is safe, but a late grant of a refused claim would be announced as a lost desktop that never existed, and its name would wait for every site.
4. **Seek, unless the ledger has the claim or its refusal on record, and give back with no ID.** This was chosen. Giving back needs no proof any more, since the worst that it can do is set a copy aside. Nodes of release 6 already treat an erasure with no ID so.

A daemon of this release makes the first half of that choice itself, so it protects a site whose ledger is still in version 6.

## Options for IDs

An ID is the hash of a name and a request's ID, so that a repeat makes no second desktop. Adding the granted epoch would make it unique with no record, but every call compares the hash, also on nodes of release 6. Checking the 64 graves would fail at the 65th desktop, and misses one that was lost and never erased. So each ledger keeps all the IDs that a name has had there. That is 17 bytes for each, far less than the record that a new name leaves for ever.
