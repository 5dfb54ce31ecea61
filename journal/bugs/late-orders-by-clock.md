# Clocks ranked two moves that saw one revision, and pauses at a silent site

**Found by** a reading of the manual's limits.

**How it showed.** A held order from a clock that was ahead undid a later one.

**Cause.** Nothing but their dates ordered them.

**Fix.** A change of host raises the revision. So two moves that saw the same one were dated by one node, and of any others the one that saw more is the later. A pause or a resume is dated after each that the answering sites know of, and is not passed on if one refuses it as late.

**Rejected.** Refusing the second to arrive was built first. Requests wait out a cutover together, so a user's newest would often have lost.

**What is left.** Dates still rank two moves if the host's own clock was set back between them, or if other nodes answered while it was down. Clocks still rank two pauses of which no one site saw both, since nothing else links them.

**Test.** `TestNoTwoHostsClocksRankMovesThatCross` and `TestAResumeOutranksAPauseFromAClockThatWasAheadAtASilentSite`. `TestAClockThatIsSetBackRanksNoMovesThatCross` shows what is left, and is expected to fail.
