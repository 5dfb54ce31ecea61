# connect hung once its desktop had resumed in an old epoch

**Found by** the review of cf2d4c0.

**How it showed.** Old connections were not reset, and new ones hung, also after a later move.

**Cause.** The client ignored every epoch below the highest that it had heard. After a later move the two ends waited for bytes that the other had dropped.

**Fix.** The client starts afresh, and resets its connections, when the API shows the silent desktop running in a lower epoch, or when a new epoch acknowledges less than an earlier one did. Believing the lower epoch's own packets was rejected, since a stale owner could then end good connections.

**Cost.** None.

**Test.** `TestConnectServesADesktopThatResumedInItsOldEpoch`, `TestADesktopThatHasForgottenInputEndsItsConnections`.
