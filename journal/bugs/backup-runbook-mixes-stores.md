# The runbook unpacked a backup over the old files

**Found by** a tester of backups. No release had it.

**How it showed.** All three replicas were then damaged.

**Cause.** It did not say to empty the data folder.

**Fix.** It now moves that folder's content away first.

**Cost.** None.

**Test.** None, since only the manual changed.
