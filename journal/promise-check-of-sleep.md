# The promises of sleep, checked from outside

A model that wrote none of the feature adapted the outside checker. Each desktop has one user, who connects, reads all that earlier visits left in memory and on the disk, changes both, and lets it sleep. It is then moved, woken in mid-move, exported, stopped or erased. Faults aim at nodes that are saving or loading. In each "night" all sleep and move under three faults at once, and no reboot has any excuse. Virtual machines run `selfcheck`, which compares their memory with their disk.
`experiments/outside-check/sleep.patch` has those changes, against the checker as it spoke protocol version 5.
Seeds were written down before the runs. The load was up to 580 on 32 cores, so nothing here judges time.

| Run | Seed | Sleeps | Moves asleep | Faults | Acknowledged or tried writes | Violations |
|---|---|---|---|---|---|---|
| Stand-ins, with no nights | 64001 | 237 | 90 | 89 | 3,370 | none |
| Stand-ins | 64002 | 78 | 85 | 49 | 1,010 | a save left |
| Two Linux guests | 64003 | 38 | 21 | 105 | by `selfcheck` | none |
| Stand-ins, with reloads | 64004 | 112 | 99 | 90 | 1,070 | a save left |
| The same | 64005 | 209 | 219 | 177 | 2,100 | a save left |
| Power cuts and crashes, after the fix below | 64005 | 41 | 39 | 14 | 270 | a save left |

## The promises

The verdicts are model-labelled.

| Promise | Verdict |
|---|---|
| One owner, in rising epochs | Held |
| No acknowledged write is lost | Held, also in 15 sleeps that were ordered while the disk was being written |
| A sleeper keeps its memory through one fault, or a site's power cut | Held. None rebooted in a night. Each other reboot had an order, or a fault at a host where the desktop was awake |
| Memory that was given up never runs again | Held after stops, rollbacks, deletions, a restart and a site's loss |
| An open connection outlasts a sleep | Held |
| Two nodes have the save, and no other | **Broken** by [a move that does not arrive](bugs/cancelled-move-leaves-save.md) |
| No save is left after an erasure, or reaches another user | Held. A holder that was off is listed until it is back |
| A sleeper moves | **Broken**, and [mended](bugs/unread-ledger-refuses-sleeper.md) |
| A rotten copy is mended; with both gone it reboots and says why | Held, also with both rotten in different places |
| Hardware, `disk serve` and `assign` are refused; snapshots and exports do not wake it | Held |
| Drains, a node's removal, a cut, full disks | Held |
| A load ahead | It outlasts a daemon's crash, a reload and a move. One that hangs costs the waking 30 s |
| A virtual machine's clock is right, and `stop` shuts it down | Held, within the seconds that an answer took |
| A rolling upgrade from 7abad894 strands nobody | Held. Old clients and gateways wake a sleeper, and show its state as `8` |
| The users' page | The list does not wake a sleeper. Opening it does, and typing through eight dozes arrived whole |
| A waiver ends before a recovery begins | Held in one run: the others shortened the lease from 40 to 10 s in the cut, still waited 41 s, and booted 8 s after the old copy had stopped |

## Smaller finds

- **Mended.** `--sleep-after` was dropped in silence by a site of 7abad894. The setting refused `never`. A refusal was garbled, and an event began with a comma.
- **The manual's advice for two holders that are down was harmful.** They also have two of the disk's three copies, so `stop --force` gives the memory up and still boots nothing. `site recover` must come first. After power cuts of both, one coming back was not enough.
- A desktop forgets `sleep_after` at a site of 7abad894, and in a recovery. Only the first is in the manual.
- While both holders are down, `desktop wake` waits in silence, and `desktop show` says only `waking`.
- `assign` calls a sleeper "running". A sheet refuses `30 minutes`, and reads `1 30m` as 130. Of 50 variants of a sheet, none was misread.
- A desktop was still awake 40 s after its browser's tab had closed. I take that for a client that vanished, and did not confirm it.

## What was wrong with the checker

Its first rule blamed sleep for eight reboots that came while the desktop was awake, between a visit and the order to sleep. It now excuses those by the same faults as any other, and the nights were added so that no excuse can hide a loss. A forced stop that it was not told of makes the rule fail.
One sleeper woke just after its client had left. The likely cause is a packet that the checker's WAN had held back.

Not reached: restores from backups, outward connections and a busy processor as reasons to stay awake, patch windows, UEFI, and memory over 192 MiB.
