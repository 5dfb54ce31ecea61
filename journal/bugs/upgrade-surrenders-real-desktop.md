# An upgrade gave up the real desktop for a restored twin

**Found by** a tester, in the fix for [pre-upgrade-backup-runs-twice](pre-upgrade-backup-runs-twice.md).

**How it showed.** A restore under the last release had left a twin. If the real desktop's site was upgraded first, it set that aside as stale.

**Cause.** The review at an upgrade took an equal epoch elsewhere for a later one, at every site.

**Fix.** Only a desktop whose host has just restarted is in question. Sparing only those that had not booted since they arrived was [not enough](upgrade-erases-real-desktop.md).

The [desktops' moves](twin-outlives-upgrade.md) now decide, whichever has restarted.

**Cost.** None.

**Test.** `TestAnUpgradeDoesNotGiveUpTheRealDesktopForATwin`.
