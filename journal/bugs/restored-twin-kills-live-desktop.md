# A second restore replaces a running desktop with its backup

**Found by** a tester of the fixes.

**How it shows.** Sites a and b are restored to before a move from a to b. The desktop runs at a and is written to. Then b alone is restored to after the move. The desktop at a is ended, its disk is set aside under an alarm, and b's older one boots.

**Cause.** [The fix for twins from a second restore](second-restore-runs-twice.md) takes whichever lacks the move for the stale one.

**Fix.** An answer to a review says which desktops are past their own site's review and have no twin. A held copy of such a one gives way, whatever its moves say, and does not show them to the other. A stopped one prevails only [if it has been used](unused-twin-displaces-newer-disk.md).

**Rejected.** Giving way on the answer alone: a node that lags could name a desktop that has just left. So the twin's site is asked again, and answers from a fresh ledger.

**Cost.** To go back to the later backup, an operator restores both sites, or imports the disk that was set aside.

**What was left, and its fix.** The moves still decided if the backup was of protocol version 2, or the other site ran 044f7a6. [Keeping both twins](../twins.md) replaced this fix: a copy that is in use gives way only to an operator's choice.

**Test.** `TestARestoreThatRedoesAMoveKeepsBothCopiesUntilAnOperatorChooses`.
