# Writes wait for the host's disk, though two replicas are sound

**Open in part.**

**Found by** the review of cf2d4c0, as what [hung-host-disk](hung-host-disk.md) left.

**How it shows.** The host's disk hangs. After 32 MiB, writes wait until the site has moved the desktop. If the disk fails or fills, they wait at once.

**Cause.** The host must hold each write that it acknowledges (D1), and its spills are bounded. The drain began only once writes had waited for 3 s, or the disk had been slow for 30 s.

**What has been done.** The drain begins once the disk has hung for about 4 s and a quarter of the room for spills is taken. A desktop that leaves before it has written the rest never waits.

**Cost.** A disk that hangs for 5 s under 8 MiB of writes, and then recovers, now loses some desktops to other nodes.

**What might fix the rest.** Past the limit, the host could keep only the hashes of blocks that both peers have synced, as it does for rotten ones (D5), and borrow their content. This was judged by reading, and not built.
Such a replica would have a position without its data, so D2 and D3 would need a model of it. Moves and exports would have to borrow too, and the blocks be filled in again, also by a later daemon.

**Tests.** `TestAHostWhoseDiskHangsIsDrainedBeforeItsSpillsRunOut`, and for what is open, `TestWritesGoOnWithTwoSoundReplicasOnceTheSpillsAreFull`.
