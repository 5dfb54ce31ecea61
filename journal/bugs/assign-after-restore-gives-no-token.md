# `desktop assign` did not let a user back into their restored desktop

**Found by** a tester of the fixes to names.

**How it showed.** The manual's step left their live token refused. No release had this.

**Cause.** An earlier fix left out all recorded tokens if the user's desktops listed none.

**Fix.** By [one rule](../user-generations.md), that order gives the desktop back to the name's last user.

**Cost.** At a site in protocol version 4, the user still needs a new token or `--same-user`.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
