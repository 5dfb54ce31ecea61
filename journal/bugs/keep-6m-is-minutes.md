# `--keep 6m` erased a disk after six minutes

**Found by** the project's own records, and shown by a tester.

**How it showed.** The operator meant six months. The command exited with 0.

**Cause.** Times to keep were read like any other, where `m` is minutes.

**Fix.** `--keep` and `keep_deleted` refuse an `m` that stands beside neither hours nor seconds. Every time takes `min`. Asking for `--yes` under an hour was rejected: it would stop each script that says `--keep 0`, and let `72m` through.
`collect_after` and `--for` are as they were, since neither ends data that a desktop or an image needs.

**Cost.** A node whose file says `keep_deleted = "30m"` does not start until that is `"30m0s"`, which both releases read.

**Test.** `TestATimeToKeepIsNeverMinutesByMistake`, `TestSixMonthsAreNotTakenForSixMinutes`.
