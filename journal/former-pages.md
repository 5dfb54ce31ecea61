# Matching against what the standby had

A file that is saved again mostly shifts. A move missed that for two reasons: a new host never indexed the overlay, and it could not read a block that the desktop had replaced.

The user has 52 LibreOffice documents with pictures and their PDFs, photos, a clone of this repository and apt's caches, 125 MB on ext4. In a day 20 documents are edited and exported five times,
30 commits are pulled and repacked, the caches are rebuilt, and 6.9 MB of new photos arrive. The figures are MB, from [the same model](published-layers.md). Each row adds to the one above.

| | Never trims | Trims | A reboot's memory |
|---|---|---|---|
| As before | 32.1 | 42.7 | 109.7 |
| Following splices, and the image's sketch | 27.4 | 42.6 | 108.9 |
| Indexing the overlay's unchanged blocks | 14.4 | 41.5 | |
| Reading and indexing replaced pages at the sender | 14.2 | 38.4 | 96.6 |
| Sending the pages that only wipe something out last | 14.2 | 12.3 | |
| **And those that replace nothing first** | 10.7 | 10.2 | 90.2 |
| Instead of any order, the receiver keeps all that is replaced | 10.7 | 10.2 | 84.5 |

I expected to need that last row, with its second version of every page at the receiver. Order does as well for the disk, and the receiver does not change at all.
Keeping old blocks at the sender gained almost nothing by itself, because the trims, at lower addresses, reached the standby first. For a reboot, 6% was not worth a second copy of the memory.

Real moves went from 34 MB to 12, and with trims from 43 to 10. A second user, on whom nothing was tuned, with French documents as docx and another stretch of history, went from 26 to 10 and from 39 to 9.9.

## Where the sender keeps replaced blocks

| Option | Cost |
|---|---|
| Copy each block aside before it is overwritten | A read on the path of every first write |
| A snapshot of hard links from the arrival | Up to a second overlay on disk, which quotas and erasure must know of |
| Signatures from the receiver, as rsync has | A round trip for each batch, and the receiver reads its overlay |
| **Remember where the block lies in the log** | 128 bytes, until its segment is compacted. It then moves to memory, within 64 MiB a desktop and 256 MiB a node |

Only the last was built. Compaction picks just the segments of newly deleted files, so remembering the place alone would not do. A replaced block also gives the disk plain diffs, which it lacked.

## How much to index

A round indexes one held page for each 256 bytes that it sends, starting with the regions that have changed most and working outwards. So a small refresh of a large overlay costs little.
A move waits for that for at most a sixteenth of its disk's time on the link. On one core of a busy machine that was too short, and cost 13 to 15 MB, so regions are now read on several. At a load of 70 on 32 cores it still costs 16.

| Slots for each page of memory | All anchors | Half of them | A quarter |
|---|---|---|---|
| 4 | 90.2 | | |
| 2 | 90.9 | 93.4 | 96.6 |
| 0.8 | 93.6 | 94.8 | 97.4 |

That is the reboot. I guessed that a small index should take only a sample of the anchors, so that old pages are not pushed out. It is better to let them be. The index now has two slots for each page that is held or being sent, up to 8 MiB.

## A reboot of 8 GiB

The recorder's desktop in a real 8 GiB guest cost 127 MB for a first visit, 111 after a reboot (at a load near 70), and 116 after a published update and a reboot.
It touches only about 1.5 GB, and was stopped and started, which clears its memory. So this does not say what a full guest costs, and the simulator's price stands.

## On a busy machine

`experiments/patch-day/files.sh` now makes such a user. At a load of 100 on 32 cores, seed 1's day with trims cost 14 MiB, and 9.3 after a dry run, which had filled the index. So the move's wait was what was too short.

| Change | MiB |
|---|---|
| A longer deadline for each batch's search | 14 |
| and an index that keeps an even sample of anchors (`even-index.patch`) | 14 |
| **The deadline, and waiting for up to half of the disk's time, if a sample has found anything by the end of the sixteenth** | 9.3, three times |
| All three | 9.1 to 9.3 |

I had thought that the nearest regions, which are indexed first, were being pushed out by the farthest. If they are, following splices makes up for it. Always waiting for half would slow the moves whose files are simply new.
Seed 2, with docx, was only measured. At a load of 60 it went from 9.4 to 13 MiB to 7.7 or 7.8 with trims, and stayed at 8.3 to 8.6 without.
