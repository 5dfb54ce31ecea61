# A host that reached neither peer held its writes for ever

**Found by** the review of cf2d4c0.

**How it showed.** In a site of three, a port dropped packets of over 1,400 bytes. The host kept its lease, no write was acknowledged, and no alarm named the node.

**Cause.** A host resigned only once three other nodes were silent, and a site of three has two. Two silent peers alone do not show whose fault it is.

**Fix.** The host has each peer send the other 10 kB on the lane of writes. If both arrive, at replicas that have synced all they have, an alarm names the host's port, and it resigns after `failover_after`.
The first try resigned at the first such proof. The simulation then rebooted a desktop just as a fault of both peers ended, so the proof must now have held for half of `failover_after`.

**Cost.** Three messages in protocol version 3, sent only while writes wait. The desktop loses its memory, which cannot cross that port.

**Test.** `TestAHostThatReachesNeitherPeerInASiteOfThree` in `internal/lab/sim`.
