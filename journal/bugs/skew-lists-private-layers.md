# `image skew` said that every other site lacked an imported desktop's layer

**Found by** the review of cf2d4c0.

**How it showed.** After `desktop import`, the desktop's own layer was listed as missing at each site that had no reason to hold it.

**Cause.** Every stack of layers was held against every site.

**Fix.** A private stack that no site names is held only against the sites whose desktops use it.

**Cost.** None.

**Test.** `TestOnlyItsOwnSiteCanLackAPrivateLayer` in the API.
