# A revoked token works for a week at a site that is cut off

**Open. Found by** a reading of the manual and the journal of release 6.

**How it shows.** A token is revoked while its desktop's site hears no other. It opens that desktop until `site_lease` ends, which is seven days, unless an admin revokes it at that site too.

**Cause.** Users are let in under the lease that lets desktops run, which grew from a minute to a week.

**Tried.** Nothing. No design both serves users in a cut and knows of revocations, but users could have a shorter lease of their own.

**Test.** `TestARevokedTokenStopsWorkingWithinMinutesAtASiteThatIsCutOff`.
