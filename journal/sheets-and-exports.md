# Desktops from a sheet, and exports

## Copying ahead for good

A new desktop has no moves to learn from, and a hint lasts 12 hours, so one created on Friday would no longer be refreshed by Monday.
The home and work sites are now part of the history that travels with a desktop. They count as `Likely`, below a hint, so a
standby for someone who is on the way still wins the quota.

## Reading the sheet

The first reader refused unknown columns, to catch a mistyped `memory`. Of 50 automatically made variants of a clean file, that refused one ordinary
form: a sheet with a Remarks column. Such columns are now ignored with a warning. The other 20 refusals were of bad names or missing parts, and named the cause.
The size parser is meant for settings, where commas separate thousands, so the sheet refuses `1,5GiB` before it gets there.

## One moment of a running disk

Three ways were weighed, and only the last was built, so there are no figures to compare.

- Pinning the store's segments gives a true snapshot, but has to hold off or outlive `Tidy`, which writes depend on.
- Saving old blocks on write adds a read to the write path, and memory without a bound.
- Rounds, as in a move, need one new thing from the store: the blocks that differ from a hash tree, looked up under one lock.
  A round that holds them all (under 32 MiB) is the moment. The price is that extents come out of order and may repeat, so the
  output must be a file and not a pipe, and that a desktop can outrun a slow export, which then ends with an error.

An import reuses the import of images and then drops the name. It gets the checks on raw and qcow2 files, the second copy and `--on` that way.

## A column is never passed over on a guess

A staff list with `Username`, `RAM`, `Guest` and `CPUs` columns made ownerless stand-ins of the default size, and exited 0 with four warnings. Three rules were weighed.
Refusing every unknown column is the safest, but nearly every real list has a `Full name` or a `Department`, and the release promised to ignore those.
More synonyms alone only move the edge. So there are synonyms, and behind them a net: an unknown column is an error if its heading or its cells suggest a setting that has no column of its own.
`Work phone` beside `Work` passes, and `Email` with no user column does not. A false alarm costs one `--ignore`, and a miss costs 12,000 wrong desktops.

A second run compared only cells with the desktops that exist, so `--guest qemu` was answered with "unchanged". A flag that was given now counts as the cell that it fills, and one that was left out says nothing.

## What a sheet may look like, and what `desktop ready` and an import do

These passages were taken from the manual for release 6.

| Column | Also headed | Value |
|---|---|---|
| `name` | `desktop`, `vm`, `computer`, `hostname` | The desktop's name, which is required. If the sheet has `name` and also one of the other headings, `name` is taken to be the person's, and is ignored. |
| `home`, `work` | `home site`, `work site` | The two sites. Both are required, and they may be the same. |
| `user` | `username`, `login`, `owner`, `account` | The user's name, which may be a mail address. By default the desktop has no user. |
| `image` | `template`, `base image` | The default is `--image`. The home site must have the image: see [`image push`](../docs/images.md#rollouts). |
| `memory` | `ram`, `RAM (GiB)` | A size with [a unit](../docs/node.md), such as `512MiB`. The unit may be in the heading instead. A comma is refused, and so is a point that could mark thousands. The default is `--memory`. |
| `guest` | `kind` | `standin` or `qemu`. The default is `--guest`, or else [chosen from the image](../docs/desktops.md#which-guest-a-desktop-gets). |
| `cpus` | `vcpus`, `cores` | The number of CPUs of a `qemu` guest. The default is `--cpus`. |
| `sleep after` | `idle timeout` | When it [sleeps](../docs/sleep.md), such as `30m` or `never`. |
| `leaves home`, `leaves work` | `home departure`, `work departure` | When the user usually leaves each, such as `07:30` or `5:15 PM`, in the time zone of the machine that runs the command. They tell [copying ahead](../docs/moves.md#copying-ahead) when to be ready, until it has learnt that from real trips. An empty cell changes nothing. |

`--workload` applies to every stand-in, and `--ssh-key` to every virtual machine. Sites, images, users and desktops that the cluster has may be written in any letter case, and the command says which one it matched.

Columns may come in any order and case, separated by commas, semicolons, tabs or bars. The file is UTF-8, or UTF-16 with a byte
order mark, of up to 16 MiB. Quotes, spaces around values, blank rows and a title above the header make no difference. A title that could be a row, or a stray quote that swallows rows, is refused by its line.

Other columns, such as `Full name` or `Department`, are ignored with a warning. But a column that looks like a setting is an error, since ignoring it would make the wrong desktops. Examples are
`memroy`, `Email` in a sheet with no user column, a column that holds `qemu`, or `Disk`, which a sheet cannot set. Rename it, or give `--ignore HEADING`.

It is an error if its row, or a flag that fills the row's empty cell, gives it another user, image, memory, guest, number of CPUs or workload.
So is a row for a desktop that is deleted and can be restored. One that has been erased is created afresh, so take people who have left out of the file.

Below the list is a summary for each site that trips lead to: how many are ready, what their standbys lack, and the commonest reason for the others.

The command asks the node that keeps each standby what it holds now. Room is checked for each desktop by itself, as if no other desktop moved.

| Reason | Meaning |
|---|---|
| `no standby` | The site holds no copy yet. If this does not change, look at `site uplink`, and at the nodes' free disk and `standby_quota`. |
| `not compared lately` | The host has not compared the copy with the desktop in the last 15 minutes, or the copy has changed or been lost since. Unless copying ahead is off, the host finds that out at its next scan, and sends what is missing. |
| `too far behind` | The copy lacked more than `--within` (64MiB) of memory and disk, before encoding. The `LACKS` column says how much. |
| Any other | Something would hold the move up. |

A move is held up by paused moves at either site, a pin, or a source that is [checking its ledger](../docs/data-folders.md#after-a-whole-site-has-restarted). So it is by a next site that is full, drained, unreachable or unable to run the desktop, and by a keeper that is down, has a bad port or lacks CPU.

If the desktop moves, starts or stops meanwhile, the export starts again by itself. It is refused if the desktop keeps writing faster than the export is received.

`import` creates and boots a new desktop, and takes the flags of `desktop create`, since the file holds only the disk. A stand-in leaves an imported disk alone unless it is given a `--workload`.
The disk becomes a private layer, which cannot be pushed or built on, and is erased with the desktop, or at once if the import fails or the desktop is refused. If the command dies between the upload and the desktop, that takes ten minutes. With `--on`, the layer keeps only what differs from that image.
