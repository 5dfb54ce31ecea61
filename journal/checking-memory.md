# Checking all of the memory in a pause

The cutover's checksum is of a tree that follows the dirty-page tracker. To be exact, the source must read every page while the desktop is still, and READY is due 250 ms into the pause.

| How | One core, 256 MiB | Why, or why not |
|---|---|---|
| SHA-256 of each page | 100 to 134 ms | With a round trip of 80 ms, that leaves no slack |
| Compare with a copy | Not measured | It doubles the RAM, as the comparing tracker does |
| **A 64-bit XXH3 of each page, noted whenever it is hashed** | 19 to 33 ms, and 93 ms with the race detector | 8 bytes a page. A page that differs is hashed and sent, so a missed write costs no move |

The figures are from `go test ./internal/host/machine -bench .` on a shared EPYC of 32 cores, at a load of up to 62. In real moves there, the check took 37 to 51 ms, and the median freeze on loopback rose from 23 to 71 ms.

The check could run while the last delta travels, and hold only RELEASE. That would hide it in the round trip, but a find would cost the attempt, and it is a new rule of ownership. It was built later: see [below](#holding-release).

## When it did not fit, up to 7abad894

8 GiB take a core about a second. Refusing those moves would refuse every real desktop, against a fault that has never been seen unless it was planted.
So they are checked while they run, from when the destination begins to load, and again after each rest of a second or of four times the check. No attempt opens before one check has ended.
The last one's time is the forecast for the pause, which has its own if that is under 100 ms and fits.

A desktop of up to 256 MiB is checked in the pause whatever the forecast, since on crowded cores that errs long: the pause runs at a higher priority. If the check never fits, the move is refused after 20 pauses.

## Who remembers an unverified move

| Option | Ledger entries a move | |
|---|---|---|
| The source owes each match, as it does a mismatch | 3 | A source that dies owes nothing, so the destination needs a record anyway |
| **The attempt marks the move, and the desktop's site asks** | 0 if the pause checked, or else 1 | The mark travels with the desktop, and whatever is lost leaves it standing |

The first version had no answer for "cannot tell". The simulation failed it for asking for ever.

## Holding RELEASE

Every real desktop has 8 GiB, so every real move was unverified, and the promise of the same state rested on the tracker. Small desktops had the opposite fault: their check came before the last delta, and added its whole length to the freeze.

### The roofline

`go run ./experiments/readall` reads a full memfd of 8 GiB, on EPYC cores of a virtual machine that was otherwise nearly idle. Each figure is the median of three passes, in ms.

| | 1 core | 2 | 4 | 8 |
|---|---|---|---|---|
| A byte of each page: the page-table walks | 34 | 18 | 10 | 7 |
| XXH3 of one cached page, as often: the arithmetic | 122 | 61 | 35 | 16 |
| **A byte of each cache line: the bandwidth** | 265 | 156 | 96 | **62** |
| **XXH3 of each page** | 435 | 308 | 130 | **72** |
| The same, touching the next page first | 370 | 221 | 112 | 71 |
| The same, fetching eight pages abreast | 572 | 323 | 216 | 158 |
| The same, through a new mapping | 1,150 | 583 | 298 | 197 |
| Holes by `lseek`: none; a quarter of the pages | 60; 402 | 58; 434 | 60; 440 | 57; 432 |
| By `mincore` | 7; 56 | 5; 36 | 2; 18 | 1; 10 |
| `cachestat`, to guard that against swap | 93; 81 | 44; 43 | 23; 20 | 13; 11 |

So eight cores are bound by bandwidth, and the fingerprint is within a sixth of that. What had kept the check out of the pause was the listing of holes: one thread, and up to twice the whole budget.

With the machine's other cores busy, the bandwidth's row took 108 to 128 ms on seven cores, XXH3 85 to 117, and the finished `BenchmarkCheck` 102 to 107.

### What was tried

| Option | Result |
|---|---|
| **`mincore` for each 2 MiB, in the same pass** | Kept. A hole costs 80 ns and a page 200, so a full memory is the worst case |
| `cachestat` beside it, since `mincore` takes a swapped page for a hole | It would add a sixth |
| **One `fstat` instead** | Kept. The kernel counts a memfd's filled pages, swapped or not. Each page that was read is filled, so equal counts prove that none was passed over. Only otherwise are holes listed |
| Remembering which pages are filled, and skipping `mincore` | Not built. It helps only memories that are not the worst case, and a guest fills a hole unseen by reading it |
| Prefetch instructions, one to four pages ahead | Nothing beyond the noise on seven cores, and 15 to 25% on two. Not worth assembly |
| Plain loads of the next page | In the real check, 98 and 111 ms against 107 and 102 on eight cores, and 297 and 267 against 299 and 320 on two. Dropped |
| Reading pages abreast, to have more misses in flight | I expected a gain. It takes twice as long, since it defeats the processor's own prefetch |
| Beginning before the tracker's scan | Not built. The scan and the encoding take 2 to 4 ms, and they are what a small desktop's freeze waits for |

### The rule

The source sends the last delta and then checks. `handoff.Source` holds RELEASE until it is told that the check has passed, so code that forgets to say so moves nothing. The deadline is READY's, and C4's sums are unchanged.
No message changes. The last delta says "checked" before that is so, and it is true of every move that arrives, since nothing arrives without RELEASE. So nodes of 7abad894 need not know.

A first sketch asked whether any suspect page was pending after the check. A dry run's scan can take those in meanwhile, and mend the fingerprints too, which would pass the stale delta.
The check therefore keeps its own verdict, and ends by comparing the machine's root with the one that was sent.

The usual helpers stand aside on a crowded machine, which would leave one core to read 8 GiB. A large check's helpers do not, and run at the pause's priority. A small memory keeps the polite ones, since a rush has dozens of those.
Two large checks at once would halve the bandwidth and both be late, so a pause begins only when it has the node's one turn. It does not wait for that with a stale delta, but sprints on.
A rehearsal is the same code at the same priority, with a rest after each GiB, so that its time is a forecast. Small memories lost theirs, which saves a pass in each move.

| Freeze over 40 ms, median and longest | 7abad894 | Now |
|---|---|---|
| 256 MiB, three runs of 24 moves each, in turn | 88, 96; 105, 120; 111, 126 ms | 68, 75; 70, 115; 71, 83 ms |
| A full 8 GiB, 5 moves | 71, 73 ms, all unverified | 162, 188 ms |
| Two such at once on the same eight cores, 8 moves | Not run | 184, **261** ms, with one pause abandoned |

Those ran at a load of 30 to 95 on the machine's other cores, which share the memory's bandwidth. A later run of ten moves, at a load of up to 420, was cut off after five minutes and left no figures.

### What went wrong afterwards

While another test suite had the same eight cores, rehearsals of 8 GiB took 220 to 700 ms. Three moves were refused after their minute, and three arrived. That is the rule at work, but many readings were just what two cores take.
A starved daemon [narrows](../docs/overload.md) to a quarter of its processors, and rehearsals that fill those could keep it starved. The log did not say whether that had happened. It does now, and a large move holds its daemon wide from its first rehearsal.

`doctor` first said 6.5 GiB for eight cores. Its passes took 3 ms, much of it in waking cores. With passes eight times as long it says 9 to 12 GiB, 4 to 6 for four cores and about 2 for one, on the busy machine.

Swap was not tried, since the machine has none. A test fills a page after the pass instead, which the count finds in the same way.

### The seal

`F_SEAL_FUTURE_WRITE` is added as a guest first resumes, when its last page has been filled. That is one quick call. The daemon's own mapping is made read-only afterwards, 16 MiB at a time, and is not dropped, since a new one would make the first check nearly three times as slow.
A supervisor's mapping of QEMU's RAM was another way past the tracker, and is read-only too.

- A daemon of 7abad894 maps memory for writing, so it could never move a sealed desktop. A node may go back until its site is upgraded, so sealing begins only then.
- That release closed its regions to further seals. Its desktops are checked like any other, and get sealed memory with their next process.
- A sealed memory can never be mapped by a new process. A design that hands a departed desktop's memory to its returning process must copy it into a new region first, which it can do while nobody waits.
