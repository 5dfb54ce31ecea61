# The report blamed a wide link for a thin one

**Found by** the review of cf2d4c0.

**How it showed.** Five moves were late on a link of 8 Mbit/s. Once a `prepare` had filled their source's link of 30, the report blamed that, and `--site` changed its verdict.

**Cause.** Any load counted as a full link, if it fell in a minute that the move touched. With both links full, the place of the queue decided. A report for one site had no record of the other end.

**Fix.** Copying ahead gives way to moves, so its share of a link's full time now counts as room. The link that was full for clearly longer is blamed, and the queue only breaks a tie. A link that was recorded as having room is never blamed. A report for one site reads every site's traffic.

**Cost.** A report for one site fetches as much traffic as one for all.

**Test.** `TestAReportDoesNotBlameALinkThatHadRoomForMoves`, and for `--site` `TestAnOperatorLearnsWhoWasLateAndWhy`.
