# A site that heard of a revocation late told nobody

**Found by** a tester of the core, at 0f1eaa5d.

**How it showed.** A token was revoked at b while b was cut off. Its path to c returned, and its path to a did not. The token worked at a without limit, though two sites of three had heard and a was in touch with c.

**Cause.** Only the sites that answered the command owed the news to the silent ones. So c granted a its lease as if it owed nothing (R13).

**Fix.** A site that learns of a revocation from a letter or a name sync owes it to every other. One that it already has, or that is spent, goes no further.
I first thought of that rule for the command's own rounds too. Every revocation would then cost a letter between each pair of sites, and a long run of them would keep every grantor owing, and so every user out.

**Cost.** A site that missed a revocation sends it once to each of the others.

**A new site.** At first it passed on none of those that it read in its first name sync, so as not to owe all that there are. The simulation showed the same fault with a site that was added during the cut. An answer now says which of them its site still owes to any other, and a new site passes those on.

**What is left.** A node of 044f7a6 does not say so. A command that is ended between its two rounds confirms nothing, and must be repeated.

**Test.** `TestASiteThatHearsOfARevocationLatePassesItOn` and `TestANewSitePassesOnARevocationThatAnotherStillOwes`.
