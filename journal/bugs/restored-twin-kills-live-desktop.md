# A second restore replaces a running desktop with its backup

**Found by** a tester of the fixes.

**Status** open, with no test yet.

**How it shows.** Sites a and b are restored to before a move from a to b. The desktop runs at a and is written to. Then b alone is restored to after the move. The desktop at a is ended, its disk is set aside under an alarm, and b's older one boots.

**Cause.** [The fix for twins from a second restore](second-restore-runs-twice.md) takes whichever lacks the move for the stale one. It is kept, since without it both run with no alarm.

**A fix to try.** Let the copy that has booted since its review prevail, or stop both for an operator.
