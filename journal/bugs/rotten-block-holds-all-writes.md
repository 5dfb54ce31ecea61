# One rotten block held up the writes to all others

**Found by** the review of cf2d4c0.

**How it showed.** A block was written while one peer was away, and rotted on the host. The other peer died as the first returned, and every write waited.

**Cause.** A peer that lacks a block could never come into step, and so never counted towards a write's two copies.

**Fix.** While a replica is away, a peer that has only lagged in the host's present term is sent the block as rotten: its hash, and a few bytes that no page encodes to. Reads of it fail there too, and the alarm stays. When a good copy answers, the host writes it again, so every peer gets it.

**Cost.** That peer's older version of the block is gone, so giving the block up puts the image's in its place. It needs protocol version 3.

**Status** open after a failover or a restart of the host's daemon, when writes still wait. The peer may then hold a later version of the block, which would be the only good one.

**Test.** `TestARottenBlockHoldsUpNoWriteToAnother` in `internal/lab/sim`, whose last part is expected to fail.
