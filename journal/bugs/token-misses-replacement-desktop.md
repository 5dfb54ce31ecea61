# A token does not open a later desktop if its user had none for a moment

**Found by** a tester.

**Status** open.

**How it shows.** A user's only desktop is deleted or given away, and they are then given another. Their token, which was not revoked and has not expired, does not open it. In the other order it does.
The manual of cf2d4c0 said that a token opens the desktops that are given to its user later.

**Cause.** Tokens are kept only in desktops' records, and `assign` copies them from the user's other desktops.

**What has been done.** `desktop assign` says when the user needs a token, and `token revoke` succeeds for a user whose only desktop is deleted. Neither is a fix.

**What is left to try.** A site could keep the live tokens of a desktop that it deletes or gives away, for `assign`, `token list` and revocations to find. That has not been tried in code.
The same manual said that `desktop delete` ends a desktop's tokens, so an operator may have relied on it to shut a leaver out. Kept tokens would let the leaver into the desktop of the next person with that name.
A fix should therefore come with a way to say that a user has left.

**Test.** The step of `TestUsersAndTheirTokens` that gives a desktop to another user.
