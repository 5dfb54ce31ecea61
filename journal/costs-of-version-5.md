# What the fixes since 044f7a6 cost

Each bug's file has its own cost. These are the ones that a user or an operator could notice.

| Fix | Cost |
|---|---|
| [The check of memory in the pause](checking-memory.md) | A longer freeze. At 256 MiB on loopback the median rose from 23 to 71 ms, on a busy machine |
| [One thread for an emulated guest](bugs/two-processors-run-stale-code.md) | One core for all its processors, and a slower catching up after a move |
| [Keys that wait for the guest](bugs/slow-guest-loses-keys.md) | 8 keys a second for 2 s after an emulated guest's move |
| [Two copies of each layer](layer-copies.md) | An image's first move to a site waits for a copy across the LAN, and is refused without one. A site's drain can wait for a silent site |
| [Generations of users](user-generations.md) | One more round trip for a create or an assignment |
| [Private loopback ports](bugs/loopback-open-to-all.md) | Up to 10 ms for a new connection, and none through NAT |
| [Deletions after a restore](bugs/restored-deletion-runs-out.md) | They wait for an operator |

## A busy virtual machine

`TestAGuestsOwnServicesLastThroughTwentyMoves` ran once on each side, at the same time, each on three cores of a busy machine. Both sides pass 500 ms there, and the wait that a user sees has grown.
I have not separated the single thread's part in that from the check's.

| Over 20 moves, in ms | 044f7a6 | 38fd10d5 |
|---|---|---|
| The reported freeze | 496 to 610 | 428 to 564 |
| What a move added to an echo | 323 to 515 | 447 to 965 |
