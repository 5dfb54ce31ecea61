# A helpdesk's `user remove` was refused, and removed the user

**Found by** a tester of the clients.

**Cause.** The command first revokes the user's tokens with `left`, which also ends that person at every site. A helpdesk may revoke, and only the command's second call needed an admin.

**Fix.** Both calls that can carry a removal refuse it below an admin, before anything is revoked.

**Test.** `TestAHelpdeskRemovesNoUser`.

**What is left.** Other sites believe a removal by its warrant, which does not show the role. So a stolen node that is given a helpdesk's signed `user remove` can still pass it on.
