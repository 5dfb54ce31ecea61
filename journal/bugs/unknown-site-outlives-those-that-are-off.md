# A lost site goes on though a site that it does not know is on

**Found by** reading, during [another fix](true-word-wakes-fenced-site.md). It has been shown only in the simulation, and only as far as the lost site's waking.

**How it shows.** Site a is cut off from b and c, which fence it and add site d. A desktop that they have recovered may move there. b and c are then switched off, and a is told so. It resumes the desktop.

**Cause.** a has never heard of d, so the words cover every site that it knows. It holds the same bytes as if all the others had ended, when it must be able to go on.

**Fix.** The word fences the lost sites, and recoveries go on. But if enough of their leases to this site had ended for them to have fenced it first, the ledger keeps them as `Unheard`, and desktops that had standbys there stay paused until `site recover` (R12).
A site that still holds their leases cannot have been fenced without a false word, so it needs no further step. With a lease of a week, that is nearly every real loss.
The rule that leases from all sites that may be on stand in for one that is off has gone, since it resumed the desktop before the fence. The long lease does its job.

**What is left.** A recovery trusts the word to cover any site that was added behind the cut, which its plan says. In a cluster of two, declaring the other lost is still the operator's word that this one is not.

**Tests.** `TestASiteThatIsAddedBehindACutKeepsALostOneFenced`, `TestSitesThatAreOffBeforeTheirLeasesEndPauseNothing`, and the tenth removed rule of `spec/sides.pml`.
