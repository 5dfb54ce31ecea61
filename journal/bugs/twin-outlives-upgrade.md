# A twin from an earlier release outlives the upgrade

**Found by** testers, in the fix for [pre-upgrade-backup-runs-twice](pre-upgrade-backup-runs-twice.md).

**How it shows.** A site was restored or recovered before it spoke protocol version 3, and has run a stale copy since. The upgrade leaves both. When either whole site next restarts, also in an upgrade, it gives way if the other's epoch is higher. That may stop the real desktop and set its disk aside, even if the twin has been erased.
Through the site that erased the twin, a real desktop in a lower epoch cannot be found.

**Cause.** Version 2 holds no stale copy back, so that takes epochs like the real one, and no record says in which epoch each arrived.

**Status** open. Two fixes were tried: [giving way to an equal or later epoch](upgrade-surrenders-real-desktop.md), and [doing so only after a boot](upgrade-erases-real-desktop.md). Each gave up the real desktop in some case.
Comparing the two desktops' histories of moves could tell them apart, and was not tried.

**Test.** `TestATwinFromBeforeAnUpgradeIsGivenUp` and `TestATwinThatAnEarlierReleaseErasedStopsNoRealDesktop`.
