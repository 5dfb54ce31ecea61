# A read that was stuck on the host's disk held its desktop until a reboot

**Found by** a review of 044f7a6.

**How it showed.** The host's disk hung under a read. The desktop waited beside two sound replicas, and could not be paused for the drain that would have saved its memory.

**Cause.** Only a read that failed was fetched from a peer.

**Fix.** After 2 s, a read borrows its blocks: the overlay's from the peers, checked against the host's hashes, and the image's from any node of the site. While one read is stuck, later ones borrow at once.
The stuck one still counts as a hung disk, so the host is drained as before.

**Cost.** Every read takes a goroutine, two timers and one more copy, since nothing can take a buffer back from the kernel. That was not timed. A write of whole blocks is unchanged.

**Not covered.** Writes still wait for the drain once 32 MiB have been spilled, and a desktop that no drain can move still reboots after `failover_after`. To run on without its own replica, a host would have to stop counting as one, which changes D2 and D3.

**Test.** `TestAReadThatIsStuckOnTheHostsDiskIsAnsweredByItsPeers`.
`TestADesktopThatNoDrainCanMoveOutlivesItsHostsDisk` shows what is open.
