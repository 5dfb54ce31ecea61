# A true word about other sites woke a site that had been fenced

**Found by** a tester of the core, at 77613513.

**How it showed.** Sites a and b were cut off from c, d and e, which fenced them and recovered a desktop at c. Later d and e were switched off, and a was told so. The desktop resumed at a, and both copies confirmed writes for as long as the cut lasted. With three sites the same followed once a had also declared c lost.
The simulation showed two more forms: tokens worked again at a, and a desktop resumed if the site that was off was its standby's, though it could have moved on from there.

**Cause.** The word took a site out of every count at once. Being off now does not undo the majority that it was part of before.

**Fix.** A lost site counts as a silent one until it is fenced, whether or not it is off: for desktops (R10), for tokens (R13) and for the fence (R12). The word fences only once it covers all the lost sites that may be on. A standby at a site that is off needs the leases of most sites, or of all that may be on. `spec/sides.pml` has a counterexample for each of the three.

**What I rejected.** A word about one site could seem to break a tie between two halves. But a poll keeps its answers, so each half could fence the other with the answer of a site that has been switched off since.

**Cost.** If half of the sites or more are silent at once, those that are off no longer make the rest a majority. Desktops that have standbys, users and recoveries wait until enough sites answer, or all the silent ones are said to be off. So one site of three recovers nothing while a second is off and the third is only cut off.

**What is left.** [A site that was added behind the cut](unknown-site-outlives-those-that-are-off.md).

**Tests.** `TestATrueWordWakesNoSiteThatHasBeenFenced` and `TestSitesThatAreAddedDuringACutOutnumberNoneThatIsOff`. `TestSitesThatAreOffBeforeTheirLeasesEndPauseNothing` bounds the cost.
