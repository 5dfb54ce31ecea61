# The forecast said 100% for sites that were short of cores

**Found by** the review of cf2d4c0.

**Status** a stated limit. An overload that has already made moves late is now forecast. A first one is not, and every forecast says that it covers links only.

**How it showed.** Two evenings were forecast at 98% and 100% on time, and came to 57% and 17%. Their mornings had already collapsed, at 38% and 12%, with room on the links.

**Cause.** The forecast plays links only, and ignored how the day's moves had gone.

**Fix.** The nodes now find the pairs of sites between which moves were overdue in the last day, with nothing holding them and no link full. The forecast makes the same share late again, and names slow nodes rather than a link. A site needs ten such moves, so that one odd desktop does not count. This has not been run against those two scenarios.

A model of cores was not built. A move's cost in CPU depends on its encoding, its tracker and the guests beside it, and no node records that. The time that past moves spent sending mixes it with round trips and loss. So the forecast cannot tell how near to their limit nodes are that still cope.

**Cost.** Each forecast also fetches a day's moves and traffic, as a report does. It stays gloomy for a day after nodes are added.

**Test.** `TestARouteIsSlowIfManyMovesWereLateWithRoomOnItsLinks` and `TestMovesThatWereLateWithRoomOnTheirLinksAreExpectedToBeLateAgain`. For the limit, `TestAForecastSaysThatItCoversLinksOnly`.
