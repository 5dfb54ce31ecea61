# A large desktop moves only from a host with idle cores

**Open. Found by** a reading of the manual and the journal of release 6.

**How it shows.** The move of a desktop that uses 8 GiB waits for a minute and is refused, unless its host has four to eight idle cores. `move_unverified` lets it go without the checksum.

**Cause.** All of the memory is [read again in the pause](../checking-memory.md), and that must fit the freeze.

**Tried.** Nothing since. Checking less in the pause needs a tracker that is trusted.

**Test.** `TestAMoveWaitsForCoresAndIsThenRefusedForThat`.
