# A host that lagged refused a token because it had once found it unknown

**Found by** a tester, from reading. The fix of [lagging-node-refuses-new-token](lagging-node-refuses-new-token.md) was incomplete.

**How it showed.** A desktop was taken from its user, and later given back. If its host had yet to get that entry when the user connected, `connect` would exit with 3.

**Cause.** A host calls a token unknown once its ledger is newer than the first such finding, and it kept that finding for ever.

**Fix.** A finding that no check has repeated for 2 s is forgotten. That left a desktop which is given back within 2 s, so each channel, session and call now has findings of its own. A watch of a move, which may look seldom, looks again promptly while its token is undecided.

**Cost.** Each of them waits for the host's next lease before it is refused.

**Test.** `TestAHostDoesNotRefuseATokenByAnOldFinding` and `TestAHostDoesNotRefuseATokenByAnotherAskersFinding`.
