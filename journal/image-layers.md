# Image layers

Figures are from a shared 32-core virtual machine that was busy with other work, with `GOMAXPROCS=2` and a warm
page cache. The image is the recorder's Debian desktop: 4 GiB, of which 2 GiB is data.

## A name must go on vouching after the file is opened

One wrong layer silently corrupts a disk, so a layer is named by the SHA-256 of its index, and the index holds each
block's hash and the parent's name. Swapped layers and a wrong base then fail a comparison of names.

The index was 48 bytes a block, 24 MiB here, and is 52 since it gained the CRCs of [disk-path.md](disk-path.md). A lab has some 130 nodes on one machine, so a copy on each node's heap
would come to 3 GiB. The index was mapped at first for that reason, but [a mapping lets a hung disk stop the daemon](bugs/cold-index-freezes-daemon.md), so each node now has its copy.

The index is checked once and read for months. Hashing the blocks doesn't cover it: if a bit flips in an entry's block
number, the search misses the entry, takes the block for a hole, and returns zeros with no hash to check. Three guards
closed this for the mapping, and the first two remain. Each was taken out once, to see that a test fails without it.

| Guard | Without it |
|---|---|
| A search's result is proved by the checked entries on both sides of it | Flipping the first bit of the index gave wrong data for block 1 |
| An entry's check is seeded with a digest of all the layer's entries | Another layer copied over the file passed as this one, since it is consistent in itself |
| `debug.SetPanicOnFault` around every use of the mapping | Truncating the file killed the process |

A Merkle path for each lookup would also do, at several SHA-256 calls a lookup. It was not built: the guards are against
accidents, and bytes from other nodes are checked by SHA-256. With them `Hash` and `Find` take about 0.2 µs.

## Costs

| Step | Time |
|---|---|
| Import from raw | 4.7 to 10.7 s |
| The same data in a sparse file of 60 GiB | 4.7 s |
| Import from compressed qcow2, which gives the same name | 28 s |
| Open, which hashes the index | 25 ms |
| Verify, when it used every core | 1.2 s |
| Checked reads of 1 MiB, on one core | 1.0 GB/s |

I expected hashing to limit an import, so batches are hashed at once and written in turn. The disk limits it more:
`BenchmarkImport` gives 230 MB/s on the disk, and on tmpfs 550 MB/s with one core and 850 MB/s with two.
Eight cores gave 340 MB/s on tmpfs in one run on the busy machine, which I did not look into.

## Checking layers when a daemon starts

On 8-core machines, two of three runs of thirty.toml reported that the first two desktops to boot had waited 0.5 to 0.8 s for their disks. I blamed the first touch of a new machine's
memory, but it recurred on a warm one. Sampling showed 130 runnable threads for the first 3 s: all the lab's nodes were checking their layers at once, each on every core.
A real node would do that to its own desktops after a daemon's restart, so the check now takes two cores.

That helps the lab little, since its nodes share the cores. In 15 alternating pairs of boots on five such machines, 9 had a wait over 500 ms before and 7 after, and the longest went
from 821 to 679 ms.

A second look, sampling `/proc/stat` and every thread's state, showed no thread waiting for the disk at all: the eight cores were simply full, with 55 to 68 runnable threads. Each lab node
is a scheduling group of its own, so a lower priority inside a node would not have given the cores back, and a lab that waits would only have hidden what a real node does to its desktops.
The scan now rests, for up to 20 ms a MiB, while three quarters of the cores are wanted (`parallel.Chore`). In six boots the longest disk wait was then 74 to 131 ms. Four of the six boots before it had one over 500 ms.
At first it rested whoever was waiting, and on a machine that stayed busy a first visit waited 8.5 s for it. Now it rests only while nobody does.

## One repair for every kind of damage

A missing layer, a rotten block, a bad index, a truncated file and a fetch that was cut off all take one path: make the index
good, scan for blocks that don't match it, and ask for those. So a flipped bit costs one block or the index, and resuming needs
no record of progress. Mending in place is safe under readers because every read is checked.

| zstd level | Sent for the whole layer | Time over an in-memory pipe |
|---|---|---|
| Default | 741 MiB | 41 s |
| Fastest | 776 MiB | 28 s |

Both outrun a site's uplink, which is the scarce thing, so the default level stays. On a LAN the compressor is the limit.

## qcow2

go-qcow2reader does the reading, but the header is checked first. Reading its source showed that it opens whatever backing file
a header names, allocates the L1 table at whatever size the header says, and only warns of an image marked corrupt. It would also find
truncation only on reaching the lost cluster, so the tables are walked once at the start. I thought those checks were complete;
the fuzzer then crashed the library with a snapshot table at an offset above 2^63, and that offset is now checked too.

A raw file has no length of its own. It is refused as truncated only if its MBR or GPT describes a larger disk.

## Files that are no disk

A tar archive, a fixed VHD, a bzip2 at level 1 and a web page all imported as raw disks, in place of a good image. The check was a list of five exact signatures.
A raw disk has no signature of its own, so there were three ways:

| Way | Outcome |
|---|---|
| Accept only a partition table or a known file system | Refuses blank disks, encrypted ones and the stand-in's own images |
| Refuse every type that `mimetype` knows | Tried for files that are not whole sectors. The property test at once found four bytes that were "an icon", which is not the true reason |
| Refuse long signatures, and doubt the rest by size | Chosen. Any other file is whole sectors once in 512 times, so an odd size with no known layout may be imported, but replaces nothing |

Compressed clusters under 32 KiB were called damaged because the library reads a cluster with one `Read`, and `flate` returns `io.EOF` along with the last bytes of a stream
that fits its window. The same call would have returned a short cluster without complaint. Both decompressors now fill the buffer or fail.

The "once in 512 times" was wrong for files that people make: a text that is cut or padded to a round size went straight through, and replaced an image.
Text is now known by both of its ends, since a test disk may begin with text but is padded with zeros. A short one is refused, and a long one is doubted, as is any file
with a short signature. Doubting these, where the second way above refused them, costs a random disk nothing unless it replaces an image. The first try took erased flash,
which is all `0xff`, for Latin-1. The same search found that a disk cut off after its first sector passed, because the partition table was read only from files of two sectors or more.
