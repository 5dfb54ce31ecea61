# One rotten block held up the writes to all others

**Found by** the review of cf2d4c0.

**How it showed.** A block was written while one peer was away, and rotted on the host. The other peer died as the first returned, and every write waited.

**Cause.** A peer that lacks a block could never come into step, and so never counted towards a write's two copies.

**Fix.** While a replica is away, a peer that lags is sent the block as rotten: its hash, and a few bytes that no page encodes to. Reads of it fail there too, and the alarm stays. When a good copy answers, the host writes it again, so every peer gets it.

At first that was done only within one term of the host, since after a failover or a daemon's restart the peer's version may be the only sound one. The peer now saves its version in a file before it takes the rotten one, and offers that to whoever asks, so nothing is destroyed.
A host's new daemon also reads the block again before it ends the alarm, which it used to end at once.

**Cost.** After a failover the desktop boots with a block that cannot be read, where it used to wait for the node that has it. It needs protocol version 3.

**Test.** `TestARottenBlockHoldsUpNoWriteToAnother` and `TestAPeerThatIsSentABlockAsRottenKeepsItsOwnVersion` in `internal/lab/sim`.
