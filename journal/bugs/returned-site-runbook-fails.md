# The runbook for a lost site that returns could not save a disk

**Found by** a tester of the operator's tools.

**How it showed.** `desktop export` was refused, since the site could not rule out a restore.

**Cause.** The runbook disconnects and restarts the site, which then holds every export until another site answers.

**Fix.** The runbook has the step `site recover --not-restored`.

**Cost.** None.

**Test.** None in the project, since no code changed. The steps were run on six real nodes, without the new one and with it.
