# `declare-lost` resumed a desktop that ran at a silent site

**Found by** the review of cf2d4c0.

**How it showed.** A desktop went from north through south to west, and north missed the verdict. South was declared lost while west did not answer. The desktop then ran at north and at west.

**Cause.** The ledger closed every attempt towards the lost site that no answer contradicted.

**Fix.** Rule R6: the attempt stays open, and the site's leader asks every other site until all have answered or are lost. The site answers no name sync meanwhile, so nobody can recover the desktop or take its name. Waiting for the name sync instead would deadlock two sites that are both in doubt.

**Cost.** A desktop in doubt stays paused while any site is silent. A ledger in protocol version 2 refuses the order instead, so it cannot lose either of two silent sites while it has such a desktop.

**Test.** `TestADesktopInDoubtStaysPausedWhileASiteIsSilent` and `TestADesktopInDoubtResumesOnceTheSilentSiteIsLostToo` in the simulation, and spec/doubt.pml.
