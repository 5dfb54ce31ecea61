# Each node read a shared folder's layers from the disk, and desktops' writes waited

**Found by** timing rush-hour.toml against 044f7a6. It came from [the fix for failed syncs](failed-sync-layer-trusted.md), and was never released.

**How it showed.** Three runs had 807, 59 and 47 waits of over 500 ms as their desktops first booted. 044f7a6 had none.

**Cause.** A daemon checks each layer once, and that check had begun to read past the page cache. The lab's 21 nodes share one folder of 2 GB, so the set-up read 42 GB from the disk that the desktops wrote to. 044f7a6 read 1 MB. The figures are the sums of `/proc/PID/io`.

**Fix.** That check reads a shared folder through the cache. The node writes nothing there, so no sync of its own can have failed. Scrubs and `image verify` still read the disk.

**Cost.** Rot beneath the cache in a shared folder is found by the next scrub, and not by a daemon's start.

**Wrong guess.** I first blamed the pacing of boots, and undid it to no effect. Counting the bytes would have been quicker.

**Test.** `TestOnlyAScrubReadsASharedLayerPastTheCache`.
