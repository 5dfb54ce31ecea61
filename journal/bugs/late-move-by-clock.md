# A late move or stop undid a later move if clocks differed

**Found by** the review of cf2d4c0.

**How it showed.** With a host whose clock was five minutes behind, a held order replaced two later moves.

**Cause.** Orders for moves were ranked by when their senders had looked, even if one had seen the other's effect.

**Fix.** The mark of an order keeps the revision that its sender saw. Those that saw the same revision [had a later fix](late-orders-by-clock.md).

**Cost.** One field in the ledger, from protocol version 3.

**Test.** `TestALateOrderStaysLateOnceTheHostsClockIsBehind`.
