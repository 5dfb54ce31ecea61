# Hashing each page once

## The problem

A page was hashed with SHA-256 when it was scanned, sent, decoded, audited and loaded again. In a profile of a third of rush-hour.toml at bd0bd81, SHA-256 was 75 of the daemons' 387 core-seconds, and the largest single function.

## A faster hash lost

I expected 16 lanes to give three or four times the speed. These are pages of 4 KiB out of 256 MiB that are in no cache, on one core of a busy Xeon with SHA-NI and AVX-512. Each is the mean of four passes.

| Hash | MB/s | Why not |
|---|---|---|
| SHA-256, Go's | 1,003 | |
| SHA-256 in 16 lanes, by minio/sha256-simd's API | 140 | Every page crosses channels to one goroutine |
| Its kernel alone, reached by `go:linkname` | 1,443 | It is private, in a library last released in 2023 |
| BLAKE3, zeebo's and lukechampine's | 1,438 and 1,595 | A page has only four chunks to spread over the lanes. That gain does not pay for migrating every store and layer |
| AES-GMAC | 3,908 | Slower than the next, for a strength that the audit does not need |
| XXH3 | 5,934 | Not cryptographic. It waits for RAM |

So the format stayed, and the work went into hashing less often.

## What was built

Whenever a page is hashed, the same copy of its bytes gets a 64-bit XXH3 under a random seed. That is stored XORed with the start of the SHA-256, so an entry vouches for one content under one hash.
Entries therefore need no lock. A stale or racing one fails to match, and the page is hashed again.

- **Sending** copies the page, and takes the scan's hash if the fingerprint matches.
- **The audit** still reads every page and asks no tracker. It hashes those that fail their fingerprints, and compares the root with the cutover's. A restarted daemon has no fingerprints, and hashes everything.
- **A page that the tracker reports is always hashed,** and so is every page that a receiver decodes or loads from disk. So no change enters the cutover's checksum by fingerprint.

To go unseen, a write must now be missed by the kernel and also keep its fingerprint. XXH3 does not resist a guest that tries for that, but such a guest would spoil only its own memory.

`BenchmarkAudit` went from 1,047 to 5,660 MB/s on one core. Fingerprints cost 8 bytes a page, or 1 MiB for 512 MiB. They replaced a cache of the last scan's pages, which took up to 64 MiB for each move.

A whole memory is now read by `pread`, with one `lseek` for each 2 MiB to skip empty stretches. Listing every hole took 200,000 calls for 2 GiB with scattered zeros, one after another. A fresh mapping read at 3,951 MB/s and `pread` at 3,679, but a mapping fills the holes that it reads.

## Reading in place

`pread` was later three quarters of an audit: the kernel copies each page, and clears a buffer for each hole. `mincore` lists the holes of 2 MiB in one call, so the other pages can be fingerprinted where they lie.
But it takes a page that is swapped out for a hole, and an audit must miss none. So `cachestat` has to agree on the count, and find nothing evicted. A stretch for which it does not is read as before.

| `BenchmarkAudit`, MB/s on one core: 512 MiB, a quarter holes, two runs in turn | `pread` | In place |
|---|---|---|
| Every page hashed | 968, 1,096 | 1,298, 1,308 |
| Fingerprinted | 3,780, 4,449 | 6,068, 7,800 |
| The same through a fresh mapping | 3,525, 4,171 | 4,577, 4,833 |

The last row is why a [leftover](leftovers.md#following-the-standby) now keeps its mapping.

## Where they are trusted now

The audit and a leftover's load no longer trust them, so both sides' checksums are of pages that each has hashed itself. Two uses are left. The check in the pause comes on top of the tracker.
And a sender takes the scan's hash for a page that matches, which the receiver then hashes, so a collision there fails the batch's digest.

## Rejected without building

A load from disk could trust the store's CRC-32C, and skip its hash. The destination's checksum would then be a copy of what the sender once said, and not a check of the process's memory.
