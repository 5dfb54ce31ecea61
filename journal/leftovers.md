# Keeping the memory that a desktop leaves

## The problem

After a move, the source threw away the audited memory. It then built the same bytes again from its store: at once if the standby was large enough to preload, and otherwise during the return.
A return that sent 2 MB of 2 GiB cost over 10 core-seconds.

## Options

Costs are core-seconds for a GB, from microbenchmarks on one core. Only the last option was built.

| Option | Cost | |
|---|---|---|
| Rebuild, but fill faster | The fill is 0.69 by mapping, 0.60 with `MADV_POPULATE_WRITE`, 0.50 by `UFFDIO_COPY` and 0.45 by `pwrite`. Unpacking comes on top, and 1.0 to hash | `pwrite` holds the file's lock, and from five threads cost over twice what the mapping did |
| Keep the old process as the preloaded one | None | It has run, and has an epoch. That a retired process never runs again is a rule worth more than this. QEMU could not load its devices twice either |
| Copy into a new process | About 0.7 | It needs a process for each resting standby, and twice the RAM meanwhile |
| **Keep the memory's file, and give it to the next process** | 0.2 to check it | |

## The rules

A leftover is a file descriptor, a tree and [fingerprints](fingerprints.md). The next process has no epoch or lease, like any other that waits for a move.
It gets the memory only if the old process has ended, and the desktop's ID and size are the same.

Nothing in it is trusted. A retiring process may write after the audit, and QEMU's driver clears the supervisor's reserve. So the loader first checks every page, and only then loads where the result differs from the standby.
My first plan levelled it by the audited tree and checked afterwards. Any such write would then have failed the cutover's checksum, where now it is repaired.

Leftovers share the room that preloads have, and go by the same review each second. They cost nothing to make, so memories too small to preload are kept too, from 4 MiB.
That is the price: a small standby now takes RAM where it took none, about 11 GB for rush-hour.toml's 60. The lab's nodes each claim 1 TiB, so small leftovers also go when the machine itself is short.
That rule first asked for a third of all RAM. It threw them away on a machine with some 30 GB available, as the middle column below shows, so 16 GiB now also counts as enough.

## Gains

A third of rush-hour.toml has 20 desktops, phases a third as long, and all 21 nodes. Each column is one run under `perf`, on ten cores and a tmpfs of a machine at a load of 12 to 35.
The same check of layers took 40, 47 and 46 s, which shows how the machine's speed varied.

| Daemons' core-seconds | bd0bd81 | Fingerprints, with leftovers dropped | With leftovers |
|---|---|---|---|
| Loading and hashing whole memories | 56.8 | 42.7 | 18.0 |

[resting-cost](resting-cost.md) has the whole runs.

## Following the standby

A leftover stayed as its desktop had left it, so a return had a whole night's changes to read, unpack and hash while its user waited. Loading was an eighth of the daemons' CPU in a crowded morning.
The receiver has each page decoded and hashed as it comes, so it now writes that into the leftover too, with its fingerprint. The check before the cutover still reads every page.

That check is told to expect the standby's hashes, so a leftover no longer has a tree. Any guess is safe, since a fingerprint vouches only for one content under one hash.

| 20 desktops of day-crowded.toml, one run each under `perf`, at a load of 100 | Before | After |
|---|---|---|
| Core-seconds of loading in the morning | 1.23 | 0.29 |
| Of writing into leftovers, all day | | 0.19 |
| The staff's median arrival, ms | 381 | 293 |

The second column also has a change that I did not measure alone: the audit, the leftover and the next process share one mapping in the daemon. Undoing it had been 0.15 core-seconds of a return of 2 GiB.
The price is that a hollow leftover fills as its desktop does, within the room that it was always charged, and that it shows in the daemon's shared RSS.

## Since memory is sealed

The rules above held until a desktop's memory was sealed. No new process can map a sealed file for writing, so the merge copied a leftover whole into a new one, and `Follow` passed over it.
That left the cost of a copy, and two faults. `Settle` took the copy on the word of its fingerprints, so the destination's checksum rested on XXH3. And stale pages were copied only to be overwritten.

| Option | |
|---|---|
| Copy as the desktop leaves, and let `Follow` write to that | It holds each memory twice in a drain, when no room is promised for it. `Follow` gained only for memories under 512 MiB, since larger ones are preloaded |
| Do not seal | The seal is what an unverified rescue rests on |
| Take the audit's hashes for pages whose fingerprints still match | It saves a third of a load. But the process lives on after its audit, with no tracker, so only XXH3 would stand between its last writes and the checksum |
| **Treat the leftover as a quick source of pages, and hash all that is loaded** | Chosen |

`Leftovers.Pour` copies the pages whose audited hashes the standby still has into an ordinary empty process. The loader reads the rest from the store, hashes everything, and mends any page that the old process wrote late.
So no process is given a memory, nobody waits for the old one to end, and a wrong leftover can cost only time. `Follow`, `Region.Unsealed` and the drivers' way to start from a given memory are gone.

| One load, on eight busy cores | Pour | Hash | Pages that came from the leftover |
|---|---|---|---|
| A full 8 GiB, in four of five loads | 2.4 to 3.2 s | 0.9 to 1.5 s | All |
| The fifth, which was the first | 5.7 s | 4.1 s | All |
| 2 GiB, a quarter of it zeros | 0.9 to 1.0 s | 0.2 to 0.3 s | All |
| The small Linux guest under QEMU, which then checked its own memory | 89 ms | 20 ms | 25,843 of 26,000 |

Most of a pour is this virtual machine's first touch of fresh pages. A large desktop pays while nobody waits. A small one pays in its return, which is what `Follow` and the shared file had saved it. I did not measure that loss in a rush.
