# A disk that stayed full for thousands of entries could cost its node's lease

**Found by** a comparison of the ledger with Raft's specification.

**How it showed.** A node that could not write fell behind after 4,096 appends, or 1 MiB of entries since a probe began. In a trial of 7,000 entries it lagged by up to 2,050.

**Cause.** Those were the leader's flow control, which only a true acknowledgement releases.

**Fix.** 8021116e lifted both limits, so only compaction bounds what is sent. It had no test, and the bug stayed on the lists.

**Cost.** While the leader probes such a node, each message has all the entries since the last snapshot.

**Test.** `TestAFullDiskKeepsItsLeaseThroughThousandsOfEntries`.
