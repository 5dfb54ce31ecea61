# Restores, power cuts and an upgrade, by the runbook

Somebody who wrote none of it followed [data-folders.md](../docs/data-folders.md) on real daemons: one to four sites of three nodes, each machine with its own network, boot ID and boot clock.
Each spell of work wrote a block of its own, so that every disk and every copy that was set aside showed which work it had. Each case ran once, on crowded cores, so no time here is a measurement.
The disks were a tmpfs, so a power cut lost no unsynced write. "In place" means that a tar was unpacked by hand, and then marked: no real snapshot was tried.

## What held

| Case | Result |
|---|---|
| Each of three nodes restored in turn under writes, one in place | No write was lost |
| A running daemon, a folder that is not empty, another node's backup, seven cuts of a tar, a gzip file | All were refused |
| A site restored twice from one backup, after desktops had left and come | Those that had left kept all their work. One that had come was recovered from its checkpoint |
| Two of three sites restored twice, to different times | One process for each desktop. Later checkpoints were set aside, and exported whole |
| An only site, and both answers to `site confirm` | Tokens worked again, or ended |
| Twins, chosen plainly, after a drain, just after a move was ordered, in a cutover whose destination was then cut off, after a move to the held copy's site was ordered, with the other site lost, both ways across a cut, and after a power cut of all with `--not-restored` | No look found two that ran. The disk that lost was set aside with all its work, unless its site was lost |
| `token revoke` between twins, and then a choice of the held one | The token stayed revoked |
| A power cut with a node that stays off, with one of three sites silent, with a move to a silent site pending, and with no WAN | No write was lost, and no user at another site waited |
| A rolling upgrade of two sites from 7abad894 under writes and 62 moves, with a pause half-way and a host's crash | Every move arrived, and only the crashed host's desktop rebooted |
| A backup that 7abad894 wrote, restored after that upgrade | As for any other |
| `--sha256` on raw and qcow2 files, in either case, cut short, empty, with a prefix, a file's name or a carriage return | Only the right hash passed, and each refusal named its cause |

## What broke, and is fixed

- **A choice undid an assignment.** The usable twin was given to another user, and then the held one was chosen. The desktop was the first user's again, and their old token opened it.
  Carrying the assignment over would need the losing site to answer. So `desktop assign` is refused until the choice, and `token revoke` still shuts a user out.
- **A new token was refused at the held copy's site.** The held copy's host, as a gateway, judged tokens by its own record. It now leaves that to the usable twin's host.
- **Lists showed the held twin,** as "starting", while the desktop ran elsewhere. They kept the higher epoch, and a held copy's rises as its site starts.
- **A backup that ends in zeros was accepted,** as an interrupted copy leaves it, if the zeros began between two entries. The files after that were dropped, and `owner` can be among them. Nothing may now follow the end mark.

## Left as it is

- An assignment from before the twins were known was still undone by a choice of the other copy. That has since been fixed: [choice-undoes-assignment](bugs/choice-undoes-assignment.md).
- `user remove` between twins revokes the tokens, and is then refused like an assignment. It must be repeated after the choice.
- After a choice, a third restore that brought back a true ancestor asked the operator again. That is safe.
- The plan of `site recover --not-restored` lists a held twin among the desktops that boot. It stays held.
- `site confirm --restored` after `--not-restored` ends no token, says "0", and exits with 0.
- A standby's checkpoint can be set aside as `later` although it is older than the restored disk.
- An admin's `disk serve` at a sound site waited 8 to 9 s when another site lost power. Its client file listed that site's nodes first, which is the likely cause.

## Finer points of a restore

These passages were taken from the manual for release 6.

- **Leave `run_dir/marks` alone,** since the node notices a restore by those files. If they are restored, removed or given another owner, a host's next daemon waits for all its peers, under an alarm, and reboots the desktop if one is ahead.

| What the others know | What the site does |
|---|---|
| The desktop has moved away, and has all that this copy has | Sets its disk aside as `stale`, once that site confirms it. If that has lost the desktop, this copy goes on |
| Another site has it with a different past, or it had left for a lost site | Holds it, until [you choose](../docs/data-folders.md#two-copies-of-one-desktop) |
| A standby has a later checkpoint | Stops the desktop, under an alarm. Start it to go on from the backup, or [import](../docs/data-folders.md#getting-a-disk-back) the checkpoint, which is set aside |
| It was erased | Erases it. If that was at another site, sets the disk aside as a `namesake` |
| Its name has a new desktop | The same. If no site heard of the erasure, it sets the disk aside |
| It was given to another user | Does so again, with no tokens, unless it was assigned since. If another restart hides which came last, it goes to nobody |
| It was deleted | Only ends its tokens, since the deletion may have been undone. Delete it again |
| A desktop was here that the ledger lacks | Reports it as lost, so that [`desktop recover`](../docs/lost-site.md#the-runbook) can boot it from a standby. Without one its name is free |

The file gets its name only when it is whole. A command that is killed leaves `FILE.part-*` and `.driftdesk-export-*`, which you can remove.
