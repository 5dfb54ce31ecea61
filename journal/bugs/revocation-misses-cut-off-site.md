# A revoked token works on at a site that is cut off

**Found by** a review of 044f7a6, from what the manual admitted.

**Status** open for desktops with no standby, and for credentials and nodes.

**How it shows.** `token revoke` ends with code 4, and the token opens its desktop until that site hears, or the token expires.

**Cause.** A site lets users in by its own ledger alone.

**What bounds it.** A desktop that has a standby pauses within a minute of the cut, by [the lease between sites](../site-lease.md), and then serves nobody.

**Why the rest is left.** A site that hears nothing behaves alike whether or not a token has been revoked. So it can refuse that token only by refusing every token, which would shut all its users out of the desktops that run on. An operator who can reach the site can revoke the token there.

**Test.** `TestARevokedTokenStopsWorkingAtASiteThatIsCutOff`, which passes for a desktop with a standby.
