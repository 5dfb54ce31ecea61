# A denser coder for copying ahead

**Problem.** A commuter's share of a downtown link is 22 kB a second, and copying ahead has hours and idle cores, yet it used the levels that were made to keep a link full.
The goal was 30% off the same pages, in Go libraries.

**The recording.** The old scripts reread the image, so the recorder got a `day` that downloads all that it uses. One day of 24 minutes was recorded, in 4 GiB. Two of two hours did not fit the time.
Its documents lacked an XML declaration, so Writer opened them as plain text, and a dialog stopped each from being saved. That is mended, and was found only by looking at the last screen. A second day of 6 minutes, recorded after that, saves them.
It is a hard day: refreshed every 2 minutes, the last release's Good sends 281 MB, every 8 minutes 200 MB, and once at the end 107 MB. So even with nothing repeated, most of what changes in two minutes changes again.

## Coders

Seven batches of memory from the first refresh, in kB, with seconds of CPU. The probes are in the commit "Try other coders on a recorded day".

| Coder | Size | CPU |
|---|---|---|
| zstd Good | 3,487 | 0.3 |
| zstd Best, with old versions as its dictionary | 3,237 | 2.0 |
| and with the pages that splices come from | 3,150 | 1.6 |
| kanzi's TPAQ | 2,677 | 15.6 |
| primed with the old versions | 2,660 | 26.7 |
| and with the splices' pages | 2,600 | 32.0 |
| Guesses for each word, then TPAQ | 2,586 | 7.1 |
| and diffs modelled too, pointers apart and high byte first, near pointers as steps | 2,417 | 8.5 |
| and the record before as a guess | 2,373 | 10.0 |
| and the splice's page as a guess, and pointers and literals primed | 2,281 | 19.9 |
| The guesses, unprimed, then zstd Good | 3,495 | 2.4 |
| The guesses, primed, then zstd Best | 3,042 | 3.7 |

On ten other batches, where Good had 6,684 and TPAQ 5,690, brotli 9 had 6,057 and Go's LZMA 6,139. Neither library can be primed. On a first visit brotli 10 came within 1% of TPAQ at twice its CPU, and TPAQX gained 4% for the same.

- I expected priming to be the gain, as it is for LZMA in C. It gave TPAQ under 1%. Diffs and splices have already taken what the old version has in place, and a match model finds nothing in a pointer that has moved.
- The guesses are no gain before zstd, which needs the long matches that they cut up. Before TPAQ they are worth 11%, and halve the time, since most words never reach it. Run lengths for the clues cost 0.5% and save another third.
- Priming the last 4% would double the time at both ends, and the sender would have to keep the splices' pages. It was left out, as was a pass over those pages beforehand, which gave 1%.
- A context-mixing model of our own might do better and be faster. It was not tried: the guesses are what is particular to memory, and the mixing is a library's job.

On the half that nothing was tuned on, Dense is 27% under Good with the same splices, where the tuning sample had promised 31%. `docs/performance.md` has the table.

## The disk

Sorting the first refresh's bytes by kind showed a fifth in the disk, nearly all of it new files, and more in memory that was neither pointers, pixels nor text. At Good, over the first half:

| Way | MB |
|---|---|
| As released | 162.4 |
| Diffs of blocks against the receiver's older version | 162.5 |
| **Splices from the disk's overlay** | 138.0 |
| Memory before the disk | 139.9 |
| Both of those | 139.9 |

Diffs of blocks gain nothing: 47 of 1,469 blocks resembled their old version, and those came to 2 kB. Over the whole day, with disk splices, both ways came to 249.8 MB.
They would need a shadow of the overlay, so they were not built. `-disk-diffs` measures them on another recording, such as one of a database.

The waste was elsewhere. A download lies on disk, in the page cache, and at odd offsets in socket and program buffers. The cached copy went as a reference to the disk, so nothing indexed it, and the buffers went again in full.
Sending memory first hides that, but only when both go in one round. Indexing the blocks works in any order, and receivers could always read such splices, so it needs no new format.

## When

Dense makes 0.35 MB a second on a core, so filling the link would take 35 cores at each end, and the governor would never choose it. But a schedule passes on what a flow does not use, so a slow flow costs a session and not the link.
The rule is therefore about time and idle cores. It limits itself: if slow refreshes fall behind, they grow too large for it, and go at the usual levels.
One batch at a time is encoded, so that a move waits for no more. The receiver's welcome says whether it has the cores, and one of the last release, which never says so, is never sent the format.

On nine nodes of an idle 8-core machine, 20 MiB of a real heap written to a disk took 2.36 MB to a new site, and 3.67 MB to one on the last release. The same data at another offset then took 0.45 and 0.59 MB.
A move that was asked for in the middle of a dense refresh arrived in 1.2 s, and its disk was the same.

Reporting of freed pages by the guest was not tried. The freed buffers above suggest that it is the next largest gain. [It was not](real-day.md#free-pages).
