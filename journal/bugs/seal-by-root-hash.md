# A replica could seal a disk that it was about to change

**Found by** the review of cf2d4c0, as a suspicion.

**How it showed.** A block is changed and changed back, and a replica has had neither write. Its root hash is then the paused disk's, so it seals. The first write reaches it afterwards, and the new host's term fences the second out.
In a move inside a site this needed no crash, only a stream that lagged behind datagrams. The new host ran with the block in between, and made its peers match. Between sites it needs two ailing peers and a failover.

**Cause.** SEAL names a root hash, which says nothing of writes that are still on their way.

**Fix.** The node that writes the disk knows each peer's position. Between sites that is the keeper, which ignores SEALED from a peer that has not synced its last write. Inside a site it is the source, which sends its last delta only once the replicas that READY will count have.
A position in SEAL would do as well, but would wait for a protocol version, and inside a site the new host does not know it.

**Cost.** Inside a site the last writes' sync at the new host now comes before the last delta, and not beside it. Between sites a SEALED that overtakes its write's acknowledgement costs 10 ms.

**Test.** `TestANewHostThatLagsByWritesWhichCancelOutDoesNotSeal` and `TestPeersThatLagByWritesWhichCancelOutDoNotSeal` in the simulation.
