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
