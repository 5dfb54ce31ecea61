# A plain restart was reported as a copy that had gone back

**Found by** a tester, who created desktops just as a daemon restarted.

**How it showed.** The new daemon logged an error which said that a mark in `run_dir` had been copied, changed or removed. Nothing had been, and nothing was lost.

**Cause.** The ledger placed a replica on the node between its two daemons. The new one expects a mark of every listed replica, and the old one had never heard of this one.

**Fix.** A replica that has neither a mark nor any write is said to be missing, and not as an error. It is still unlisted until it has caught up, since a folder that was removed with its mark looks the same.

**Cost.** Such a removal is no longer an error in the log.

**Test.** `TestADesktopThatIsPlacedBetweenTwoDaemonsIsNotSaidToHaveGoneBack` in the simulation.
