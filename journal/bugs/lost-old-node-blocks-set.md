# An older node that was declared lost still blocked `desktop set`

**Found by** a tester.

**How it showed.** A node died before its turn in an upgrade, and was declared lost. Its site recorded the upgrade, and `desktop set` was still refused.

**Cause.** The guard went through the roster, in which a lost node stays until it is expelled.

**Fix.** The guard is gone: see [grown-disk-at-older-site](grown-disk-at-older-site.md).

**Cost.** None.

**Test.** `TestAnUpgradeWithholdsNothingThatTheLastReleaseHas`, in which older nodes are in the roster.
