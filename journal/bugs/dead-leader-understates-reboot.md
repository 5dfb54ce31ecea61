# A dead leader's desktops had their stop listed too short

**Found by** a check of the promises at 7abad894.

**How it showed.** A host that led its site's ledger lost power. Its desktop's stop was listed 0.45 to 0.6 s too short, as if exact.

**Cause.** A new leader counts each node that is up as heard when it first looks. So the election is left out of the silence.

**Fix.** The silence of a node that this leader has never heard is marked as one that nobody saw begin. The stop is then "at least" so long.
Adding the election's length would be exact for the old leader, but too long for a node that died during the election.

**Test.** `TestTheStopOfADeadLeadersDesktopIsListedWithBoundsThatHold`.
