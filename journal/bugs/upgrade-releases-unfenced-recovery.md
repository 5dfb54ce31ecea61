# The upgrade of a second site released a recovery that waited for `--switched-off`

**Found by** a tester of the core.

**Status** fixed.

**How it showed.** Site a was upgraded, b and c ran 044f7a6, and c was only cut off. It was declared lost, and a rightly held a recovery. Once b was upgraded, the desktop booted at a with no further order, and both a and c acknowledged writes.

**Cause.** A site said that every lost site had stopped which it did not wait for itself. It waits for none that it lost in protocol version 4.

**Fix.** A ledger lists the losses from before its version 5 as `Presumed`, and says that such a site has stopped only after an operator's word. A new site is the exception, since an old loss would otherwise hold all its recoveries. It takes the others' presumption for the losses that it learns in its first name sync, and in turn only presumes those.

**Cost.** Such a recovery needs `--switched-off` after the upgrade, as it did before.

**Left.** A site that recorded the loss in version 4 [still does not wait itself](declared-lost-site-still-runs.md).

**Test.** `TestAnUpgradeFencesNoSiteThatWasLostBeforeIt`.
