# A leaver's token opened a newcomer's desktop once that was given back

**Found by** a tester of the fixes to names.

**How it showed.** The leaver's desktop was restored for its files while the newcomer got theirs. That was later taken and given back.

**Cause.** The two shared a generation, and only the tokens' dates kept them apart.

**Fix.** By [one rule](../user-generations.md), a restored desktop keeps no name, so the newcomer has a generation of their own.

**Cost.** A deletion sends its registrars one more message.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
