# The steps for removing a site dropped last copies

**Found by** the review of cf2d4c0.

**How it showed.** A site held the only checkpoint of a lost desktop, and the only copy of an image. `site drain` called it empty.

**Cause.** A site's drain counted only residents.

**Fix.** An orphaned standby holds the drain back. Once the desktops have gone, it asks the other sites, and names the images that none has and the standbys whose sites are silent. Those are cautions, since a site is also drained for a night's work.

**Cost.** Describing the drain of an empty site asks every other site for its layers.

**Test.** `TestASitesDrainNamesWhatOnlyThatSiteHas` on real nodes.
