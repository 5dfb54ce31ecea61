# A source's silence passed for a match

**Found by** the check of the promises in version 4, with a planted write, and a review of 044f7a6.

**How it showed.** If the source's machine failed before its full hash, or its daemon twice, or the old process was slow to answer the next daemon, wrong memory ran on with no alarm.

**Cause.** Only a mismatch was ever sent. And a new daemon audited only the processes that had answered it within 5 s, and killed the others.

**Fix.** A [check in the pause](wrong-memory-until-audit.md) leaves nothing to wait for. Any other move is unverified in its desktop's history, and whichever site has the desktop asks the source until that has a match or cannot tell. After 30 s there is an alarm. Nothing is rebooted for silence. A process that answers late is audited too.

**Cost.** One ledger entry for a move with no check in its pause. It needs protocol version 5 at both sites. A source that goes down within seconds of such a move leaves an alarm for a day, though the memory is almost surely right.

**Test.** `TestAMoveThatWasCheckedInItsPauseNeedsNoMoreFromItsSource` and the late case of `TestASourcesNextDaemonFindsAMissedWrite`, which both failed before. `TestAMoveIsUnverifiedUntilItsSourceHasAMatchWhereverTheDesktopGoes` and `TestOnlyAWordThatItMatchedVerifiesAMove`.
By hand, the source of 3 GiB was killed in the cutover: the alarm came, and no reboot.

**The test that failed now and then.** `TestASourcesNextDaemonFindsAMissedWrite` once saw no alarm in CI, and the late process was blamed. The test had a likelier fault of its own. It held OPEN back while it killed the source's daemon, and after 50 ms the peers say NO.
The desktop then stayed, the next daemon hashed all of its memory afresh, and the move brought the planted write along, so no alarm was due. A delay of 80 ms there gave just that failure. The test now strikes once a peer has logged OPEN.
