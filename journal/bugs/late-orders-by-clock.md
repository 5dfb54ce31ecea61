# Clocks ranked two moves that saw one revision, and pauses at a silent site

**Found by** a reading of the manual's limits.

**How it showed.** A held order from a clock that was ahead undid a later one.

**Cause.** Nothing but their dates ordered them.

**First fix.** A change of host raises the revision, so that two moves that saw the same one were dated by one node. That left a host whose own clock was set back, and two pauses of which no one site saw both.

**Fix.** No date ranks a desktop's orders. Of two that saw the same revision, the second to arrive ends as superseded. The API leaves the date out, so this holds during an upgrade too.
A pause or a resume lists the orders that the answering sites knew of. A resume ends only a pause on its list, and a pause takes effect unless it is on the resume's.

| Option | Why not |
|---|---|
| Rank moves by the host's monotonic clock | It needs a second kind of stamp in revisions, which nodes of version 5 refuse, and still a rule for a daemon's restart |
| Have the loser of two moves look again and repeat | A sender that does not wait for its first request would see that undo its second |
| A pause always beats a resume that is passed on | A site that was cut off between an ordinary pause and its resume would stay paused |

**Cost.** Of two requests that wait out one cutover together, the newer may lose. Its sender is told, and `connect` asks again. A site that was paused by itself and is then cut off needs a second resume.
Dates are left in two places. A pause that comes straight from its command, and is dated before the resume, is refused, since its giver hears that and can repeat it. And a pause that is a day older than the resume in force is dropped, or a stolen node could replay any that was ever signed.

**Tests.** `TestAClockThatIsSetBackRanksNoMovesThatCross`, `TestOfRequestsThatCrossTheFirstToArriveStands` and `TestAPauseBeatsAResumeThatHadNotSeenItWhateverTheClocksSay`.
