# The history could lose an expulsion, a new credential or an opened disk

**Found by** the review of cf2d4c0.

**How it showed.** From reading: these need no quorum, and their event was lost if the daemon ended before its site had one.

**Cause.** The event waited only in memory.

**Fix.** It is written to `data_dir/events` before the call is answered, and removed once the ledger has it. A daemon that starts takes up what it finds there.

**Cost.** One synced file for each such call. A crash can record an event twice.

**Test.** `TestAnEventThatNeedsNoQuorumOutlivesItsDaemon`.
