# `--same-user` meant the user before the last

**Found by** a tester of the fixes to names.

**How it showed.** A newcomer with no token had their desktop taken, and given back with the flag. The leaver's token opened it.

**Cause.** The flag chose the latest generation that had a desktop or a token.

**Fix.** That of [restore-forgets-newcomer](restore-forgets-newcomer.md). When the flag undoes a wrong guess, the site records that the two generations are one person's, so that their deleted desktops are restored as theirs.

**Cost.** Two numbers for each such order. While that site is silent, those desktops are still restored as nobody's.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing` and `TestAUserWhoWasTakenForANewcomerGetsTheirDeletedDesktopsBack`.
