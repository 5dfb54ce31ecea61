# `site confirm --restored` ended nothing after a mistaken `--not-restored`

**Found by** a run of the runbooks, and shown by a tester of release 6.

**How it showed.** An only site was restored from backups that had a token which was revoked since. The operator said `--not-restored`, and then `--restored`. That exited with 0, and the token still opened its desktop.

**Cause.** The first word made the ledger forget the tokens, and the second was taken with none. The ledger also could not tell an announced restore from files that had only been copied.

**Fix.** The ledger keeps the tokens that a `--not-restored` let go, and `--restored` ends them. If desktops have left with them meanwhile, the command names those and exits with 4. A node's join says whether `node restore` has marked its folder, and `--not-restored` is then refused. In version 6, `--restored` is refused while nothing is suspended.

**Cost.** The list stays in the ledger until the next `--restored`.

**Tests.** `TestAFalseWordOnARestoreIsRefusedOrCanBeTakenBack`, `TestAWordThatIsTakenBackNamesTheDesktopsThatHaveLeftSince` and `TestALedgerThatKeepsNoEarlierWordDoesNotClaimToTakeItBack`. Two scripts that gave the false word after an announced restore now restore by copying.
