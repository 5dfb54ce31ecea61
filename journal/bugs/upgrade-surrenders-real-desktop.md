# An upgrade gave up the real desktop for a restored twin

**Found by** a tester, in the fix for [pre-upgrade-backup-runs-twice](pre-upgrade-backup-runs-twice.md).

**How it showed.** A restore under the last release had left a twin. If the real desktop's site was upgraded first, it set that aside as stale.

**Cause.** The review at an upgrade took an equal epoch elsewhere for a later one, at every site.

**Fix.** A restore makes a desktop boot, so one that has not booted since it arrived is not in question. Nor does a running one give way to an epoch that `site recover` has lifted.

If both have booted, and the twin more often, their records in version 2 look just as if the roles were swapped: nothing says in which epoch each arrived. The review then goes by the epochs, and the other disk is set aside.

**Cost.** None.

**Test.** `TestAnUpgradeDoesNotGiveUpTheRealDesktopForATwin`.
