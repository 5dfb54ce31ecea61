# Clocks ranked two moves that saw one revision, and pauses at a silent site

**Found by** a reading of the manual's limits.

**How it showed.** A held order from a clock that was ahead undid a later one.

**Cause.** Nothing but their dates ordered them.

**Fix.** Of two orders that cross with a move, the second to arrive is refused, and its sender is told. A pause or a resume is dated after each that the answering sites know of, and is not passed on if one refuses it as late.

**Cost.** A request that is made while the one before is still on its way may need repeating. Clocks still rank two pauses of which no one site saw both, since nothing else links them.

**Test.** `TestNoClockLetsALateMoveUndoOneThatSawTheSameRevision` and `TestAResumeOutranksAPauseFromAClockThatWasAheadAtASilentSite`.
