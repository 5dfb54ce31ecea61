# What a full desktop costs

**Problem.** The simulator charges 1,070 MB for the memory of an 8 GiB desktop, on a first visit and after each reboot. A light real guest cost a tenth of that, but it touched only 1.5 GB and had no files.

## The recording

The recorder's `full` fetches 53,600 files from Debian's documentation, wallpaper, music and source packages, opens more tabs and documents, and reads every file. Then it works a day, reboots from inside, and fills itself again.
The recorder now keeps a sum for each page and not a copy, or it would have needed 19 GB. `docs/sizing.md` in commit 6c2b1869 has the results, which came from these, at level Good:

```sh
go run ./tools/recorder -z -length 8m -ticks 1m WORK full
go run ./experiments/refresh -trace WORK/trace/full-1 -habits never -first-visit -to 1m
go run ./experiments/refresh -trace WORK/trace/full-1 -habits never,1m -from 1m -to 8m
go run ./experiments/refresh -trace WORK/trace/full-1 -habits never -from 9m -to 10m
```

They are from the model and not from real moves. It has no sketch of the image and does not arrange a round, so it should err high.

## What is thin

- The machine's load was 60 to 120, and filling took 17 minutes. The recording was stopped during the second filling, so a reboot with everything opened again (`-to 11m`) was not measured.
- The picture of the screen showed that typing had outrun the starved browser: of the last 23 tabs, only four had loaded anything. So programs had 1.7 GiB, where I had meant them to have about 3. The memory was four fifths full, mostly with file cache.
- The day is 8 minutes. Its 11 MB for one minute and 35 for seven are near [the longer days'](real-day.md#how-fast-a-standby-goes-stale) 11 to 13 and 38 to 49, so gigabytes of files at rest seem to add no churn. The calendar therefore keeps those days' fit.

## The calendar

A reboot from inside clears no memory, and the standby still has pages like the new ones. It cost 72 MB. I expected a full memory to cost several times a light one. But the file cache goes as references to the disk, so only programs count. The assumed workday, on the other hand, is about right, though a real one's bytes are files and not memory.

A calendar's profile has one hot set for day and night, so `measured-month.toml` keeps the working one, and every move costs about 50 MB. What lasts is put on the overlay, since churn in memory would make first copies dearer without end.
With seed 1, 71 of 18,788 trips were late: 37 first visits, 23 in outages and 11 with stale standbys. None was late for a patch or a reboot.
