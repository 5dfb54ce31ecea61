# A node whose clock is behind takes expired tokens

**Found by** a reading of the manual's limits. It is open.

**How it shows.** A token works past its date, where the nodes that check it are behind.

**Cause.** Each node compares the expiry with its own clock.

**Fix.** None has been built. Going by the ledger's latest date would let one clock that is ahead end every token of its site. It needs a date that two nodes agree on, and entries to keep that fresh while the site is idle.

**Test.** `TestANodeWhoseClockIsBehindTakesNoExpiredToken`.
