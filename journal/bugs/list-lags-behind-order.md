# A list showed an image that had just been removed

**Found by** the audit.

**How it showed.** Under heavy load, `image list` through one node listed an image whose `image rm` through another had returned. Lists of desktops, moves, standbys and events, and `status`, could lag in the same way, and `desktop create` could take the layers that a name used to have.

**Cause.** A node answered from its own copy of the ledger for as long as it held a lease, so the copy could be two seconds old.

**Fix.** Before it lists, a node asks for a lease and waits until it has one that was asked for after the call came. A barrier in the log was the other way, and was not taken: it needs two disks, so an operator would lose the lists just when disks hang, and each open console would write to the log every second.

**Cost.** A list waits for the leader's next heartbeat, 25 ms on average, and `desktop list` of several sites for two. At a node that has just been cut off it waits up to two seconds, and then names the site as silent.

**Test.** `TestANodeThatLagsListsNothingOld`.
