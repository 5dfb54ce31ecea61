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

## Protecting only what was written

By its source, KVM unmaps the whole range of a scan that protects, written or not. Its guest would then fault on every page that it touches, after every scan. KVM does not run here, so that was not measured.
The remedy is to scan without protecting, and then protect each run that was found. The second call's answer is the one that counts, so a write between the two is not lost.

| `BenchmarkScan`: 5,000 written pages, none beside another. Two runs of 30 | One call | A call for each run |
|---|---|---|
| No other thread runs in the address space | 0.8, 0.7 ms | 8.3, 8.3 ms |
| One does, as a guest's would | 1.1, 1.0 ms | 22.3, 21.9 ms |

I meant to do this for every guest. But 4 microseconds a run is as much as hashing the page, and each call interrupts the guest to flush its TLB. So only a view that KVM maps is scanned this way.
A paused guest's scan protects nothing, under any accelerator, so no freeze pays for it. If that guest resumes, its last pages are hashed once more.
