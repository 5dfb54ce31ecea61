# A desktop of 8 GiB

## The problem

true-size.toml had never been run. Its first run shared a 32-core machine with other work, at load averages of 50 to 75.

| | First run, busy machine | Afterwards, idle machine: seeds 1 and 2 | Goal |
|---|---|---|---|
| First visit | 339 s | 329, 328 s | 360 s |
| Stale return | **104 s** | 39.9, 39.1 s | 45 s |
| Fresh return | **48 s** | 1.27, 1.88 s | 3 s |
| Longest freeze | 175 ms | 146, 144 ms | 250 ms |

The old build was never run on an idle machine, so the two columns do not show what the changes gained. It may have passed there.

## The returns waited for the lab

I expected the time to go on hashing and loading 8 GiB. The logs showed 66 s and 43 s of "its site's ledger or disk is not ready".
A stand-in that has moved away hashes its memory and disk for the lab's checker, and its site keeps the disk frozen until that process ends.
On a busy machine the hashing rested 5 ms for each MiB: 2 s for a rush-hour desktop, and a minute for this one. It took 73 to 88 s, and a node kills such a process after 120.

| Option | Verdict |
|---|---|
| The lab waits for the hashes between phases | It would hide the wait, and lengthen the gaps between the rush hour's phases. Not built |
| The site takes the disk back once that alone is hashed | It needs a new signal from guest to agent, which only the lab would use. Not built |
| A sweep rests 4 s at most, and memory and disk are swept at once | Chosen. Below 800 MiB the rests are as they were |

Without an observer the process ends at once, so no real return ever had this wait.

## What still grows with size

Two desktops had the same hot set and disk writes, and no other changes. Each made four returns, 40 s apart, over true-size.toml's delays with no loss, on the busy machine.

| | 512 MiB, overlay of 64 MiB | 8 GiB, overlay of 1 GiB |
|---|---|---|
| Bytes on the link in a phase, refreshes included | 6.0 to 6.1 MB | 5.9 to 6.4 MB |
| Return | 1.0 to 1.5 s | 1.6 to 1.7 s |
| Freeze | 144 to 185 ms | 147 to 164 ms |
| The scan inside it | 2 to 10 ms | 4 to 9 ms |

- **The wire** does not grow. The larger desktop's standby is refreshed only once it lacks 2 MiB, so its return had more of the changes left to send.
- **The freeze** has one part that does. `PAGEMAP_SCAN` visits every page table entry, written or not, and the scan took 13 to 14 ms for 8 GiB in the first run.
  Parts of 512 MiB now go to up to twelve cores. That divides the cost and does not remove it. Only a fault that the daemon handles for each first write would, and that slows the desktop all day.
- **Before the first round**, the sender indexes every hash that the receiver holds, once for each stay. A return to a standby that was never refreshed pays for that.
  The stale return's 355 MiB take the link 31.5 s. I did not divide the other 8 s among this index, the lab's hashing and the last rounds.
- **The daemon** peaks at 2.0 to 3.5 GiB of anonymous memory in these moves.

## What the sizing rests on

These passages were taken from the manual for release 6.

An index took 96.7 MiB for an overlay of 5 GiB, in runs of 256 KiB (`go test ./internal/storage/store -run '^$' -bench TrueSize -benchtime 1x`). Scattered single blocks cost over ten times as much.
In an earlier build's run of `whole-rush.toml`, a site's daemons held 11 to 12% of its 525 desktops' memory between rushes, indexes included, and 18% in a rush.

That allows for every replica being due for compaction at once. In that run each side used 2.6 to 3.1 times its overlays in all, which here would be 6 TiB.
