# Moves that shared a link were refused as not converging

**Found by** a tester.

**How it showed.** Of six moves that each need a quarter of the link, one to four were refused. One after another, all arrive.

**Cause.** A move that waited in mid-round showed the schedulers only the rest of that round, so the link changed hands after every round. Rounds that had mostly waited then counted as failing to converge.

**Fix.** While a round waits, its move's need grows by what the desktop changes, so the shortest move keeps the link. A round that waited for over a quarter of its time does not count against its move. Ranking by rounds done was rejected, since a short return could then not pass a first visit.

**Cost.** A waiting move scans its desktop now and then, less often the longer it waits.

**Test.** `TestRoundsThatWaitedForTheLinkAreNotHopeless` and `TestTheNeedOfARoundThatWaitsGrowsOnceByWhatTheDesktopChanges`.
