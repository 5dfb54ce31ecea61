# Draining from the heir's copy

## The problem

[Fast links](fast-links.md) left a drain at 5.6 core-seconds for 2 GiB, which ten cores could just have done at the goal of 3,000 MB/s with nothing idle.
Its log then showed something odd. Before the move began, the receiver spent 70 ms fetching the last changes to its copy of that very memory, and then loaded none of it.
A drain's first choice is the desktop's heir, and the heir has the memory as it was last sent to another site. Any desktop that commutes has such a copy.

## Options

| Option | |
|---|---|
| Treat the copy as a standby, and apply steps to it | It would stop being what other sites hold, so their next diffs would have no base |
| Always load it | After a reboot all of it is stale, and the load is wasted |
| Let the sender decide from its own shadow | It must scan first, and does not know whether a busy node has put off the push to the heir |
| Welcome with the copy's tree, and load while the sender works | It would hide about 130 ms. But a rotten page or a slow disk would then have to end the session |
| **The hello has 127 hashes, spread evenly. The receiver loads its copy if most of those that it holds match, and then welcomes with what the process really has** | Chosen. An older node sends no sample or ignores it, and nothing else in the protocol changes |

The load hashes each page that it reads, so a bad copy costs only bytes.

## Gains

The office desktop, of 2 GiB and at work, on ten Xeon cores:

| | Seconds, from the request | MB sent |
|---|---|---|
| No copy | 1.44 and 1.41 | 249 |
| From the copy | 1.15, and once 3.97 | 20 and 26 |

In the slow one, other work held up the disk, and bulk work gave way as it should. All four still had a trial QEMU before the real one, which took 110 to 140 ms and is gone.
On loopback the gain is small, since hashing and filling remain. A gigabit port would take 2.1 s over those 249 MB. [The account](fast-path-account.md) has the stand-in's figures.

## What failed

- The first version gained nothing: 1,735 and 1,891 MB/s against 1,973 and 2,058. Loading took 0.67 s on four cores, learning the tree and indexing it 0.25 s on one, and the rest 0.2 s.
  `MADV_COLLAPSE` was 0.8 s of CPU and 3.2 s of waiting. Each call drains every core's lists of pages, so stretches now go eight at a time.
  CBOR took 0.7 µs for each hash, by reflection on its bytes. The pages that were left went as diffs, whose small writes never showed the line to be fast.
- I gave the copy up whenever it fell behind a gigabit's rate. On crowded cores it did so after 18,751 pages, and the link then took 3.5 s. Now most reads must also have waited for the disk.
