# A leaver's token opened a newcomer's desktop

**Found by** a tester of 044f7a6.

**How it showed.** A leaver's only desktop was erased, with no `user remove`, and a newcomer got the name. The old token read the new desktop. Reading for the fix found the reverse: a newcomer's token opened a leaver's restored desktop, even after `user remove`.

**Cause.** Tokens and desktops went by the user's name alone.

**Fix.** A user is a name and a [generation](../user-generations.md). `user remove` takes deleted desktops too.

**Cost.** A user who is left with no desktop needs `--same-user` for their next, or a new token.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`, `TestARestoredDesktopInheritsNoNamesakesToken` and a step of `TestUsersAndTheirTokens`.
