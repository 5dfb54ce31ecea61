# Nothing said that a user who had lost their only desktop needs a new token

**Found by** a tester.

**How it showed.** A user's only desktop was deleted or given away, and their token did not open the next. The manual said that it would, and that `desktop assign` mends it. `token revoke` exited with 3 for a user whose only desktop was deleted.

**Cause.** Tokens are kept in desktops' records, and a deletion or an assignment ends them there, as other pages of the manual promised.

**Fix.** That rule stays, since a token that has stopped working should not come back to life when its user's name is next used. The manual now agrees with itself, `desktop assign` says when the user needs a token, and `token revoke` succeeds for a user who has any desktop, even a deleted one.

**Cost.** None.

**Test.** The step of `TestUsersAndTheirTokens` that gives a desktop to another user.
