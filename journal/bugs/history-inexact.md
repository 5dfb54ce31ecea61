# An event was recorded twice, and piled stalls were overstated

**Found by** a review of 044f7a6, from what the manual admitted.

**How it showed.** After a crash, `events` could list an invitation twice. Three stalls of a second, a minute apart, were listed as one of two minutes if 63 others waited for the ledger.

**Cause.** An event that needs no quorum waits in a file, which is removed after the ledger has it. The next daemon could not tell that it had. Stalls beyond the queue's limit were joined with the time between them.

**Fix.** The ledger remembers the names of the last 1,024 such files, and refuses a repeat. Stalls beyond the limit have their lengths added, and their cause says so.

**Cost.** Up to 60 KB of a ledger. A site in protocol version 4 can still record an event twice.

**The last of it.** [A superseded move's figures](superseded-move-sent-nothing.md) are only in its sender's memory until a commit after its end. Keeping them durable would take a ledger entry for each round of every move, which was not tried.
So a move that lacks them says that they are unknown. From protocol version 6 the ledger also takes them while a later move's cutover is open.

**Test.** `TestAStoredEventThatIsOfferedAgainIsRecordedOnce` on real nodes, and `TestStallsThatAreTooManyToWaitApartAreAddedUp`. For the figures, `TestASupersededMovesFiguresOutliveACutoverThatOvertakesThem`.
