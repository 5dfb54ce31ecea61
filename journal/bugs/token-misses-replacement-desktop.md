# A token does not open a later desktop if its user had none for a moment

**Found by** a tester.

**How it shows.** A user's only desktop is deleted or given away, and they are then given another. Their token, which was not revoked and has not expired, does not open it. In the other order it does.
The manual of cf2d4c0 said that a token opens the desktops that are given to its user later.

**Cause.** Tokens are kept only in desktops' records, and `assign` copies them from the user's other desktops.

**Fix.** A token belongs to a [record of its user](../user-records.md), which outlives their desktops. `user remove` says that a user has left.

**Cost.** `desktop delete` alone no longer shuts a leaver out of the desktop of the next user with that name.

**Test.** Two steps of `TestUsersAndTheirTokens`, and `TestATokenFromBeforeVersion4OutlivesItsDesktop`.
