# Where a fast move's core-seconds go

## The problem

After [the first redesign](fast-links.md), drains ran at 1,868 and 2,098 MB/s against a goal of 3,000. A first visit ran at 1,129 against 1,500, for 10.2 core-seconds a GB against 5.
No function stood out any more, so I counted everything: `perf` on all six daemons, user and kernel, from the request until they were quiet.

## The account

Core-seconds at 7bebcf1, on a busy Xeon. The first visit is from a disk and the drains from a tmpfs. The floor keeps SHA-256 at both ends, the audit, Go's TLS, three replicas and both heirs, at the measured cost of each.

| | First visit, 3.2 GB | Its floor | Drain of one, 2.1 GB | Drain of eight, 4.3 GB | Its floor |
|---|---|---|---|---|---|
| SHA-256 | 4.0 | 3.3 | 1.5 | 5.9 | 5.0 |
| AES-GCM and TCP | 2.7 | 2.9 | 1.0 | 1.1 | 1.1 |
| Reading memory and stores, and fingerprints | 1.8 | 1.0 | 0.7 | 2.1 | 1.3 |
| Writing files, and their CRCs | 2.4 | 1.7 | 0.4 | | |
| S2 | 1.1 | 0.85 | 0.7 | 1.4 | 1.3 |
| Making and freeing the guest's memory | 0.7 | 0.75 | 0.8 | 1.3 | 1.5 |
| Copies | 2.6 | | 1.0 | 1.7 | |
| Allocation, collection and faults | 2.9 | | 1.3 | 1.4 | |
| Maps, trees, scheduling, and all else | 6.9 | | 2.7 | 5.1 | |
| All | 25.1 | 10.5 | 10.1 | 20.0 | 10.2 |
| Sender, receiver, others | 9.0, 10.5, 5.6 | | 3.3, 4.6, 2.2 | 11.4, 7.1, 1.5 | |

In that first visit, one heir's copy had been put off, which would add about 2. The others in a drain of eight include 0.95 for the guests.
Both it and the first visit keep 8 to 9 cores busy, so only less work makes them faster. I had taken the first visit to be bound by its shared disk,
but over six runs whose speed varied by half, its seconds were always 0.30 of its core-seconds a GB.

## What each change gave

Core-seconds are from profiles before and after, since two runs differ by more than most of these.

| Change | Gain |
|---|---|
| [The heir's copy](heirs-copy.md) | The sender's part of a drain fell from 1.8 core-seconds a GB to 0.8 or 0.9 |
| Standbys' pages wait in borrowed buffers, stores read into them, and a page that did not pack is not tried again. An image's index is checked only where a search hits | Measured as one: a first visit went from 1,133 to 1,255 MB/s, and from 9.7 core-seconds a GB to 8.4. Collection fell from 1.0 to 0.4 |
| Four SHA-256 digests take a block each in turn, so that the core overlaps their rounds | 1,488 to 1,705 and 1,526 to 1,843 MB/s on an EPYC, and about 10% on the Xeon. In a third run, on a crowded host, it lost 7% |
| Lists of hashes skip reflection | 0.3 of a first visit, and 110 ms of a drain's serial part |
| A first visit greets its receiver during its first scan, and leaves out hot pages batch by batch | With a quicker scan, its round begins after 290 ms, not 390 |
| No zstd for diffs on a fast line | It had been 0.46 of a drain of eight |
| Readers no longer wait for the gauge's scans, and the mirror is hashed as it changes | The second took 26 ms after the round. Neither was timed alone |

## The result

No goal was met, and the whole is less than these parts. I had forecast 1,400 MB/s for a first visit and 2,400 for eight, and got 1,201 and 1,909.
Each comparison ran on another virtual machine, where one build's CPU varied by up to half. So only the first visit's 6% and the single drain's 17% look like gains, and eight show none.

The receiver's CPU in a drain of one was 2.9 to 3.4 core-seconds a GB, against 2.1 to 2.2 on a quiet machine before huge pages were made in runs. The one run with 8 GiB was also far slower than an earlier build's, 662 and 1,551 against 1,206 and 2,265.
I did not find out why. Memory that the machine had never touched would explain both. So would a region that gives huge pages up sooner, since one slow or failed call now stands for eight.
A profile on the Xeon did show 1.8 core-seconds of small faults after they were given up.

The two builds then took turns on one idle machine, with ten EPYC cores and a desktop of 8 GiB. Each build's first drain was its slowest by far, so untouched memory is the likely cause, and large moves are no slower. The drain of eight is.

| MB/s, in the order of the runs | 7bebcf16 | 656469f3 |
|---|---|---|
| First visit of 8 GiB | 799, 1,357, 1,044 | 1,437, 1,467, 1,346 |
| Its drain | 817, 2,461, 2,235 | 1,687, 2,926, 3,491 |
| Drain of eight of 512 MiB | 2,234, 2,267, 2,142 | 1,146, 2,144, 1,636 |
| Their freeze, ms | 35, 28, 23 | 38, 12, 13 |

A desktop of 256 MiB with 128 MiB of overlay took these seconds, twice each, on ten Xeon cores and a tmpfs:

| | bd0bd81 | 7bebcf1 | Now |
|---|---|---|---|
| First visit | 0.94, 0.99 | 0.54, 0.68 | 0.43, 0.45 |
| Return | 0.28, 0.36 | 0.14, 0.14 | 0.12, 0.14 |
| Drain | 0.45, 0.51 | 0.20, 0.23 | 0.19, 0.19 |
| Freezes, ms | 4 to 12 | 4 to 10 | 2 to 5 |

## What failed, or was left

- **BLAKE3** now hashes single pages at 3,340 MB/s against 1,350, in lukechampine's 1.5.2. That is twice what [fingerprints](fingerprints.md) found, and would take 3 core-seconds off a drain of eight and 2 off a first visit.
  It is the largest step left, and I did not build it. Layers are named by their blocks' hashes, and memory refers to them by those, so every layer and store would need both during an upgrade.
- **Storing the source's standby after the move** (`late-shadow.patch`) took 4% less time for each core-second, and about 3% more of them. The machine was too noisy to show more.
- **One CRC pass, and records written in pieces that stay in the cache** (`one-crc.patch`): 0.49 core-seconds for 570 MB, against 0.51. The cost is the first touch of cold bytes, whichever pass makes it.
- **`MarshalBinary` on each hash** saved only 27% of reflection's time.
- **Sending a page as the first scan reads it** would save about 4% of a drain of eight, for a second kind of round.
- **Raw pages while a fast line waits** would save a real guest 2.0 of 6.5 core-seconds of S2, less 0.7 for more TLS. The stand-in would lose by it.

## The rest of what users wait for

Seconds on ten Xeon cores and a tmpfs, once each. The image is Debian, with 1.4 GB of data, and the desktop has 1 GiB of overlay.

| | 7bebcf1 | After |
|---|---|---|
| Import 4 MiB | 0.17 | 0.25 |
| Import the image | **13.0** | **5.3** |
| Create and boot, 64 MiB and 1 GiB | 0.23 and 0.14 | 0.15 and 0.16 |
| Stop, start, delete | 0.03, 0.03, 0.12 | 0.03, 0.03, 0.23 |
| Export | 1.8 | 1.9 |
| Refill a lost replica | 0.6 | 0.5 |

Only the import was changed. Each of its two copies went through one core's zstd, which was 23 of its 44 core-seconds. Chunks are now packed four at a time, and go as raw zstd frames on a fast line, which older nodes can read.
A peer still checks each block as it comes, on one core, and the whole layer again afterwards.

## After the merge

The merge added a check of the memory before RELEASE, its rehearsals, an audit that hashes every page, and a shadow that copies what it is given. On eight cores of an idle machine, in turn with 7abad894, the medians of three were then:

| MB/s | 7abad894 | Merged | Times | 7abad894, in a later run | With the changes below | Times |
|---|---|---|---|---|---|---|
| First visit | 466 | 1,094 | 2.35 | 450 | 1,166 | 2.59 |
| Drain of one | 551 | 2,525 | 4.6 | 585 | 2,169 | 3.7 |
| Drain of eight | 600 | 1,597 | 2.66 | 597 | 1,546 | 2.59 |

The later runs spread by a quarter, which is more than these changes gain, so only the profile shows what each does. Their build also had both changes of [empty-moves](empty-moves.md).
`perf` found about seven of the eight cores busy throughout. These are core-seconds from the request to the last arrival, without the first touch of huge pages, which differs widely between machines.

| Change | First visit, of 22.2 | Drain of eight, of 22.8 |
|---|---|---|
| The source stores its own copy of the memory after a fast move, and not during it | 1.6 less, and about as much more afterwards | None: a drain stores none |
| No rehearsal runs through a long round | About 0.5 less | None |
| One buffer for a batch's copy, in place of one for each page | Part of the first. It now serves only copies ahead | None |

**The drain of eight misses its goal of three times.** On eight cores it is bound by work. SHA-256 takes 6 core-seconds, for the scan, the receiver and the audit. The old processes' ends take 1.4, the guests 1.2, and the checks 0.7.

| Tried or weighed | Result |
|---|---|
| Copying each 64 bytes just before they are hashed, to hide the wait for RAM | I expected 4%. It was slower: 1,250 to 1,660 MB/s, against 1,600 to 2,010 |
| Hashing an audit's pages in place; 2 lanes; steps of 128 or 256 bytes | All within 1,410 to 1,590 MB/s a core with eight busy, against 1,500 |
| Eight moves at once in place of four, on 32 cores | 2,315 MB/s against 2,295 |
| Putting audits off until the drain has ended | Not built. It would take a sixth off this figure, but a node may not stop before its audits, so no operator would gain |

On 32 cores under half of them are busy. The first four moves' round takes 0.6 to 0.7 s, and the next four's 0.3, so I suspect fresh buffers and untouched memory.
Then the pauses come about 45 ms apart, although each takes 15: a move that finds the node's one turn taken sleeps until its next sprint. Waking it is the next thing to try, and might gain a tenth.
