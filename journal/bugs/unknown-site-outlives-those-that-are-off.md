# A lost site goes on though a site that it does not know is on

**Found by** reading, during [another fix](true-word-wakes-fenced-site.md). It has been shown only in the simulation, and only as far as the lost site's waking.

**Status** open.

**How it shows.** Site a is cut off from b and c, which fence it and add site d. A desktop that they have recovered may move there. b and c are then switched off, and a is told so. It resumes the desktop.

**Cause.** a has never heard of d, so the words cover every site that it knows. It holds the same bytes as if all the others had ended, when it must be able to go on.

**A possible fix.** Go on only after a further word, that no other site is on. That would add a step to every loss of half the sites, and has not been tried.

**Test.** `TestASiteThatIsAddedBehindACutKeepsALostOneFenced`.
