# A bad sector was an I/O error for the desktop

**Found by** the review of cf2d4c0.

**How it showed.** Reads that the host's disk answered with EIO failed for good, though both peers had the blocks.

**Cause.** Only wrong bytes counted as rot. Any other failure of a read went to the guest, was retried for ever in a copy, and closed the store in a compaction.

**Fix.** A span that cannot be read is read block by block, and the first that fails is rotten, so it is fetched. Its segment takes no more records.
A compaction waits for that repair. It does not carry the block over as rotten, since a passing error on all three nodes would then destroy it. It does without a summary that it cannot read.
A store or a ledger that cannot be opened is rebuilt, once that is known [not to pass](shared-eio-downs-site.md). A host whose mended blocks stay unreadable resigns after `failover_after`.
A repair used to end when a good copy came, before that was stored. Each read in between asked both peers again, and the simulation showed the messages doubling. It now ends when the block is stored.
Layers already treated a failed read as corruption. If one is still unreadable once it has been written again, the read now waits, as for a disk that hangs, and does not fail.

**Cost.** None without a fault. Blocks are mended one at a time, with a sync each.

**Test.** `TestUnreadableSectors` in `internal/lab/sim`, and `TestARewriteWaitsForUnreadableBlocksToBeMended` in `internal/storage/store`.
