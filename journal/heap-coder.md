# A coder for heaps

**Problem.** A real guest's first visit sent 127 to 134 MB, and was 3.1 times as fast as QEMU's. Four times needed about 105. [More search](published-layers.md#a-first-visit-missed) had found nothing,
zstd's best level could not fill a third of the link, and [Dense](dense-coder.md) would take 35 cores.

## Where the bytes were

The recorder's office desktop had 187,505 pages that were not zeros, in the image or repeats, and splices left 702 MB of them. Each kind was encoded by itself, 1,024 pages at a time, on every fifth batch and scaled up.
A page is a heap if over an eighth of its words that are not zero look like pointers. Sizes are MB. Times are core-seconds at a load near 100 on 32 cores, so trust only their ratios.

| Kind | Good | Better | Best | Dense |
|---|---|---|---|---|
| Programs' heaps | 68.5 | 66.8 | 61.9 | 45.3 |
| The kernel's | 12.0 | 11.8 | 11.1 | 7.0 |
| Programs' pixels | 5.3 | 5.0 | 4.9 | 3.4 |
| Programs' other pages | 11.6 | 11.2 | 10.7 | 9.8 |
| The kernel's other pages | 8.5 | 8.4 | 8.0 | 6.2 |
| File cache | 2.3 | 2.3 | 2.2 | 2.1 |
| Free | 2.4 | 2.3 | 2.2 | 1.9 |
| Time for programs' heaps | 3.1 | 6.4 | 20.2 | 117 |

So three quarters were heaps, and Dense showed that a third of that was there to be had. Its time goes to mixing, bit by bit.

## The idea

In a heap, a record resembles an earlier one except in its pointers. zstd ends its match at each, and pays for a new offset after it. Dense guesses from hash tables of the words just before, which a new pointer spoils too.
Here the match goes on through words that differ. A word that differs is usually a small step from its model or from a recent pointer, and it usually differs *in the same way* as its model did from its own.
So the model's clue is the context for this one's, and that leaves so little to predict that a static code for each context will do. Those are FSE, from the library that has zstd.

| On all heaps | MB | Time |
|---|---|---|
| zstd Good | 81.9 | 3.2 to 4.3 |
| The model, with an adaptive binary arithmetic coder and richer contexts | 55.0 | 11 to 12 |
| The model, with a static code for each of about 400 contexts | 59.8 | 4.9 |
| **That, with the two changes marked below** | 58.5 | 4.3 |

The adaptive coder is 4% behind Dense at a thirteenth of its time. But it would take 1.6 cores at 100 Mbit/s before reading, hashing and splices, for 3.5 MB more, so the static one was built.

Each row below is one change to the static coder, on every tenth batch.

| Change | Bytes |
|---|---|
| **Words of six or more new bytes, or of UTF-16, go to zstd** | −1.8% |
| **A changed byte goes as its difference from the model's** | −0.6% |
| Finding a model by the shape of the last three words, pointers aside | −0.5% |
| The length of the run of matches as a context | −0.2% |
| Four other contexts and guesses | within 0.1% each |
| Regions of 64 KiB, 1 MiB or 16 MiB, in place of 4 MiB | 0, −0.1%, +0.4% |

On the whole memory, mixed as it is sent:

| | MB | Time |
|---|---|---|
| Good | 112.5 | 4.1 |
| **With the coder** | 90.3 | 5.6, and 2.9 to decode and hash |
| In batches of 256, 2,048 and 8,192 pages | 94.3, 89.6, 89.0 | 6 to 7.6 |
| With a similar page from an earlier batch as the first model, found by a min-hash of words | 89.7 | 12.9 |
| or of shapes | 87.8 | 12.1 |

I expected similar pages to be worth far more, as they had been for zstd. A page's own earlier records turn out to be nearly as good a model. Text and code come out larger than from zstd, hence the test for pointers, and pixels only 3% smaller.

A changed page has its old version as the first model. That gains little, 3% of a minute's refreshes at Good, Better and Best alike, since diffs already leave only what is new. Whether the limit for a diff is 16, 64 or 256 bytes matters by under 1%.

## When

Long rounds use it on links of up to 200 Mbit/s, at every level but Dense. As a level of its own, the governor would seldom have chosen it: that has 0.6 cores, and this takes 0.8 to fill 100 Mbit/s.

At first a schedule's prices counted it too. Half a megabyte of records then cost less than the least refresh and waited, which a test caught. Only dry runs count it now.
That is one reason why the schedulers were told of 140 and 189 MB for first visits that sent 91 and 102. The others are that a sample has no repeats, and no splices from the same round.

## The result

`tools/versus` booted guests that nothing had been tuned on, of the same image. Their first visits took 8.80, 9.67 and 10.53 s for 91, 102 and 105 MB, and QEMU's 38.62, 38.20 and 38.62 s.
That is 3.99 times by the medians, and 3.6 for the slowest against QEMU's quickest. In the first two, 0.5 to 0.8 s passed before the first round, and 0.4 to 0.8 s after it.
With the source's three nodes on two cores, those 187,505 pages, written to a disk, moved as 99 MiB in 9.5 to 9.6 s, three times. bd0bd81 sent 128 MiB in 12.0 to 12.1 s. That is 87 and 89 Mbit/s.
The kernel's code could be made from the image's compressed kernel, for perhaps 7 MB, but only by unpacking that at both ends. It was not tried.
