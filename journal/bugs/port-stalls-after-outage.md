# Connections to a guest's port stood still long after an outage

**Found by** a tester.

**How it showed.** After 45 s without a network, quiet connections beside some downloads went on 11 to 37 s after it had healed.

**Cause.** The downloads had filled the client's queue, so every packet of the other connections was dropped, and the guest's timers for them kept doubling.

**Fix.** The supervisor keeps each connection's latest dropped packet, and queues it once there is room. Its acknowledgement restarts that connection. Keeping part of the queue free instead would have shrunk what a download may have waiting.

**Cost.** At most 1.5 MB for each client. The shortest 64 KiB of them move with the guest, in the freeze. After a move in an outage, any others wait for their next retransmission.

**Test.** `TestAConnectionThatFindsTheQueueFullIsHeardOnceThereIsRoom` and `TestAConnectionThatFindsTheQueueFullIsHeardAfterAMove`.
