# Finding the pages that a desktop wrote

A desktop never reports its own writes, so `internal/memory` has two trackers behind one interface. A property test
runs both on one mapping and requires the same answer from each.

| `BenchmarkScan`: 256 MiB, 26% holes, 5,000 written pages | A scan |
|---|---|
| Kernel: asynchronous write protection and `PAGEMAP_SCAN` | 0.8 ms |
| Comparing with a copy, on up to 32 goroutines | 29 ms |

One run on a busy 32-core virtual machine with Linux 7.3. The comparing tracker's scan grows with memory and lands inside the
freeze, and its copy doubles the RAM in use. It is for kernels before 6.7; at 8 GiB it was not measured, and is unlikely to fit a freeze.

## Reads go through the tracker

With a comparing tracker, a page can change, be read for sending, and change back before the next scan. The scan then sees
nothing, and the destination keeps the wrong bytes. So `Tracker.Read` returns the tracker's own copy.
`TestCopyConvergesWhileGuestWrites` flips bytes back and forth to hold it to that.

## Scanning a process that has ended

A scan of a dead address space could pass for "nothing was written", so `Scan` also reads the page map, which is empty once the
process is gone. I took that check to be enough. A test that scans straight after a kill failed 30 times in 30: the pidfd already
showed the process as ended, but the page map still read, and the scan gave `EPERM`. The same test 300 ms later read an empty map.
The protection goes first and the address space later. Both states now give `ErrEnded`.
