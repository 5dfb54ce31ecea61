# A node whose clock was behind took expired tokens

**Found by** a reading of the manual's limits.

**How it showed.** A token, a credential or a join token worked past its date at such a node.

**Cause.** Each node compared the expiry with its own clock.

**Fix.** The answers to the site's pings carry a date. A node goes by its own, or by a later one that two others have reached. So one clock that is ahead ends no token elsewhere.
A date in the ledger would have needed entries while the site is idle, and would have kept a wrong date after the clocks were put right.

**Cost.** About 14 bytes in each answer. A node that hears fewer than two right clocks still goes by its own, since one against one shows nothing.

**Test.** `TestANodeWhoseClockIsBehindTakesNoExpiredToken`, in the simulation.
