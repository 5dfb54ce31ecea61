# A hung disk stopped the whole daemon if a layer's index was not cached

**Found by** a tester of the fix for [stuck reads](stuck-read-blocks-rescue.md). 044f7a6 has it too.

**How it showed.** A host's disk hung while part of a layer's index was out of the page cache. The drain began, the node was `down` 2 to 12 s later, and its desktop rebooted elsewhere.

**Cause.** The index was mapped, and a move's source looks up each page in it. Two threads stood in `filemap_fault`, under `layer.(*File).Find`.
Go cannot preempt a thread in a page fault, so the next collection stops every goroutine, and the leases with them. That last step is inferred, and was not traced.

**Fix.** `layer.Open` reads the index into memory, once its hash has vouched for its size. The daemon maps no other file of its data folder.

| Way | Outcome |
|---|---|
| Lock the mapping | The lab's nodes would share one copy. But the usual limit is 8 MiB, and a 2 GiB layer needs 26, so every node would need a new setting |
| Read entries with `pread` | The daemon would live, but the drain's move would wait for the disk that it is leaving |
| Keep a copy | Chosen |

**Cost.** By arithmetic, RAM of 1.3% of each layer's data, and a quarter more for the collector, which may double it during moves. The layer that the patrol is reading counts twice.
A lab of 130 nodes with a 2 GiB image needs about 4 GiB more. Opening reads the index twice. Neither was measured.
Rot in a stored index no longer fails a read, so it waits for the patrol, a scrub or a restart to find it.

**Not covered.** The program itself is mapped. A hung system disk or swap device can still stop the daemon.

**Test.** `TestALookupInAnOpenLayerNeedsNoDisk`. `TestEveryBitOfTheIndexIsGuarded` now flips each bit in memory too.
`TestDamageUnderAnOpenImageNeverGivesWrongData` wanted a read to fail after a flip in the stored index, and now wants every read to be right, and a scrub to find the flip.
