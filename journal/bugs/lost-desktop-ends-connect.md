# An operator's `connect` ended while its desktop was lost

**How it shows.** Between `site declare-lost` and `desktop recover`, the command asks why the desktop is silent, and ends.

**Cause.** The API says NOT_FOUND both of a lost desktop and of an erased one. Users were spared only if the whole site was lost, and not just the desktop's replicas or its record.
By reading, that last case also kept `snapshot list` from searching, and let a deletion report an erasure.

**Fix.** Both kinds of loss are one error, `directory.ErrRecoverable`. Its code is the same, with an empty `LostDesktop` as a detail. A node of bd0bd81 gives no such detail, so the session can still end there.

**Tests.** `TestASessionOutlastsADesktopThatIsLostButNotOneThatIsErased` fails without the fix, and the test of a lost site checks the detail. By hand, a session outlasted a declaration and 17 s until the recovery.
