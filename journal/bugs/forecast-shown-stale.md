# The console showed an old forecast as live

**Found by** the review of cf2d4c0.

**How it showed.** With a site dead, Rush went on saying "100.0%, enough" for over four minutes. So did a tab that came back into view.

**Cause.** A call was repeated only on its timer, which for the forecast is five minutes. A hidden tab skipped its turn and waited a whole period more, as did a call that had failed.

**Fix.** Every view asks again as soon as the set of silent sites changes, or a turn has been missed. Until the answer comes, the last is marked as old, with the silent sites' names. A failed call is repeated within 10 s.

**Cost.** A site that flaps has the forecast made again each time.

**Test.** `TestTheConsoleShowsNoOldForecastAsCurrent`.
