# The forecast said 100% for sites that were short of cores

**Found by** the review of cf2d4c0.

**Status** fixed, for a site that has had a rush in the last day.

**How it showed.** Two evenings were forecast at 98% and 100% on time, and came to 57% and 17%. Their mornings had already collapsed, at 38% and 12%, with room on the links.

**Cause.** The forecast plays links only, and ignored how the day's moves had gone.

**Fix.** The nodes now find the pairs of sites between which moves were overdue in the last day, with nothing holding them and no link full. The forecast makes the same share late again, and names slow nodes rather than a link. A site needs ten such moves, so that one odd desktop does not count. This has not been run against those two scenarios.

That left the first overload. A move's cost in CPU depends on its encoding, its tracker and the guests beside it, and falls on several daemons and kernels, so counting it was given up.
Each node now keeps how busy its cores were in each quarter of an hour of the last day. A line is fitted to the site's mean against the moves that arrived, and followed to where the cores are full. That gives the time for which one move takes all spare cores, and the forecast queues moves for it at both sites.
The slope is believed only at four standard errors. Guests that wake as their users arrive count as the moves' cost, which errs on the gloomy side. A CPU quota on a larger machine is not seen. **The fit has not been compared with a real overload either.**

The old test gave the forecast trips that had taken 14 minutes, and nothing else. I did not go by that, since a trip's time cannot tell a full link from full cores, and `--link` would then have changed nothing.

**Cost.** Each forecast also fetches a day's moves and traffic, as a report does. It stays gloomy for a day after nodes are added.

**Test.** `TestARouteIsSlowIfManyMovesWereLateWithRoomOnItsLinks` and `TestMovesThatWereLateWithRoomOnTheirLinksAreExpectedToBeLateAgain`. For the cores, `TestAMovesCostIsWhatItsSitesCoresShow` and `TestAForecastForNodesThatOnlyJustCope`.
