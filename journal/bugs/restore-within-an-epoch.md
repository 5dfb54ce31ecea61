# A site's restore that changed no epoch goes unnoticed

**Found by** the author of the fix that it limits, from reading.

**How it shows.** All of a site's nodes are restored from one backup, and no desktop has moved, booted or been named since it. The old disks boot, and replace their later checkpoints at other sites.

**Cause.** A [review](../old-ledgers.md) compares epochs and names, and those are all as they were.

**Status** open, and no fix was tried. Checkpoints would have to carry their disk's position, so that a standby could see that the desktop had booted from below it.

**Test.** `TestASiteThatIsRestoredWithinOneEpochSaysThatItsDesktopWentBack` shows that the desktop is not marked as having gone back, which is what keeps such checkpoints.
