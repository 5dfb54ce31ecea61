# Bytes in flight on a fast link

## The problem

bd0bd81 was tuned for 100 Mbit/s. With six daemons on ten cores it used 1.2 Gbit/s of 10, and drained a node at 560 to 680 MB/s.
Profiles showed why. One goroutine at each end did most of the work in turn, and the receiver's waited for each replicated sync.
Each page was compressed three times, frames were fresh garbage, and a drain wrote its memory to two stores only to delete them.

The load throughout is a stand-in of 2 GiB, a quarter of it zeros, with an overlay of 1 GiB on a first visit. MB/s counts that state.
Unless a figure says otherwise it is from a tmpfs and ten Xeon cores of a machine at a load of 12 to 45, where two runs of one build differ by up to 20%.
Hashing and the stores changed on the same day, so the last column says what else a step includes.

## What each change gave

| Change | Drain, MB/s | First visit, MB/s | Notes |
|---|---|---|---|
| bd0bd81 | 558 | 385 | |
| Stored batches, reading ahead, steps applied side by side, pooled frames, no stores in a drain | 1,240 to 1,380 | | Built as one, and not measured apart |
| S2's decoder gets room after a page | 1,468 | 713 | 5.4 µs a page became 1.4, and 1.85 core-s a drain 0.32 |
| TLS records share system calls | 1,080 to 1,500 | | No gain shown by itself. A write alone had run at 1.1 GB/s, which the later steps need more than |
| Stores take the packed bytes | 1,700 | 1,120 | With fingerprints in place of the sender's second hash |
| A table in place of the map of held pages, and one survey inside a site | 2,110 | | The map was 170 ms of the 330 that cannot run in parallel. The first round began after 80 ms, not 190 |
| Disk beside memory | | 1,100 | At a load of 43. Cores in use rose from 7 to 8.6 while the disk was sent |
| Reading 20 batches ahead, not 8, and naming a batch's pages before unpacking it | 2,500 to 2,750 | 1,300 | 2,100 to 2,180 just before. A fifth of the cores had been idle |
| Ordering by exact pages, and waiting for an empty process | | | A real guest's first visit went from 4.6 s to 2.6. Its drain showed no gain on crowded cores |
| Huge pages | +10% | | 2,025 against 2,245, back to back. See below |
| The leader starts a drain's moves at once | | | 200 ms sooner for the first move, and up to that for each later one |

## Decisions

**Pages go as a store keeps them.** Each is S2 by itself. A disk's blocks are then never packed again, and a page of memory is packed once for the shadow, the link and the standby.
The stand-in's bytes are the same as with zstd. A real guest's first visit is 230 MB against 140, with references still found and no partial matches.
The receiver still unpacks and hashes every page. Sending the hashes along would save a quarter of a drain's CPU, but the destination's checksum would then only repeat the source's.

**The choice follows the line, batch by batch.** The time that a write blocks cannot tell a slow link from a slow receiver, and zstd would make the second slower still.
The kernel's delivery rate can: it stayed at 1 to 15 GB/s on loopback while writes took anything from 40 to 1,300 MB/s. But it cannot rise while zstd holds the sender back.
So a line that seems slow gets stored pages whenever less than 50 ms of bytes wait for it. Through a token bucket of 1 Gbit/s a drain filled 860 Mbit/s, against 815 before.
At 100 Mbit/s a first visit takes the same 11.6 s at the same rate, and at 1,000 it takes 11.4 s against 12.0.

**Frames are still CBOR.** Their cost was fresh buffers, not the encoding. They now lie in pooled buffers and are decoded in place, which needs no second kind of step for older nodes.
One copy at the sender is left, at 1.5% of a drain.

**Batches are applied side by side, by what they read and write.** The first rule was that a batch is written once all earlier ones are decoded. That made a convoy behind any thread that the kernel had set aside.
A real guest, whose batches all have references, used only five cores. Each batch's index is now read first, so it waits only for the very pages that it needs.

**Huge pages.** Faults on fresh shared memory were a quarter of a drain. Filling 1.6 GB in runs of four pages, from five threads, took these core-seconds:

| | Mapping | `MADV_POPULATE_WRITE` | `pwrite` | `UFFDIO_COPY` | `MADV_COLLAPSE` |
|---|---|---|---|---|---|
| Xeon, memory nearly full | 1.3 to 1.5 | 1.25 | 3.4 | 1.2 | 1.5 to 7.3 |
| EPYC, idle | 1.9 to 2.3 | 2.0 | 3.8 | 1.3 | 0.6 |

Freeing fell from 0.3 to 0.01. On the EPYC, a drain of eight went from 1,833 to 2,098 MB/s and its receiver from 2.1 core-seconds a GB to 1.6, while a drain of one gained only CPU.
Where the kernel must compact first they lose, so a region gives them up after losing 50 ms. On the full machine a drain of eight gained nothing, and its receiver spent 17% more.
They also fill the holes of dense stretches, which is RAM that the desktop was promised. Only fast links use them.

## What failed

- I guessed that one TLS stream was the limit. Its two threads each take 0.35 to 0.4 s of a drain, but a higher priority for them changed nothing (2,260 to 2,460, against 2,450 to 2,520), so I built no second stream.
- Batches of 64, 128 and 256 pages were alike, and 1,024 no better. So were 7 places at the receiver in place of 20, and 48 lost 15%. `pipeline-knobs.patch` has these.
- On a real disk I blamed the number of syncs. Larger appends, and feeds bounded by bytes, gave 855 → 885 MB/s, and not waiting for the shadow 895 to 960. Five writers share that disk, which takes 1.6 GB/s, and the move writes 3.2 GB.
- The cork held a write's last full record for a millisecond, and a `Close` lost it. An old test caught that, and each write now ends by flushing.

## What is left

A drain of a desktop that has been scanned takes about 5.6 core-seconds: SHA-256 1.4, filling 1.2, S2 0.7, TLS and TCP 0.65, reading 0.3, and many small parts.
Ten cores could do that at 3,800 MB/s, or 3,150 with the 120 ms before and after the round. Eight that were never scanned add a hash and an audit each, which puts their roofline near 2,500.
A first visit's unavoidable parts come to about 15.5 core-seconds on the Xeon, or 4.8 a GB, of which 5 are TLS and TCP for 3.8 GB among six nodes. It takes about 30.

One stream carries at most `tcp_wmem` a round trip. No shaper here could give 10 Gbit/s a delay, so a long fast path is untested.
