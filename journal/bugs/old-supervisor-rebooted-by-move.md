# A move could reboot a busy virtual machine that still had a process of 5ede9da

**Found by** the review of cf2d4c0, in that release's changelog. It was not staged with a real old process.

**How it showed.** That supervisor ends if the state of the devices outgrows 1 MiB, which some twenty unanswered disk requests do. `connect` or a drain starts moves unasked.

**Cause.** A guest keeps its process through upgrades, and the daemon stopped it whatever its disk was doing.

**Fix.** The daemon counts the disk requests of such a guest. It neither saves nor pauses it within a second of its having had eight in flight, and the move waits and is refused as for [any busy disk](busy-vm-stopped-by-move.md).

**Cost.** None for other guests. A burst that begins in the millisecond between the count and the stop, and then stalls for 60 ms, can still end the old process.

**Test.** `TestAFragileEmulatorIsStoppedOnlyWhileItHasFewDiskRequests` in host/machine.
