# A leaver's restored desktop passed their token to a newcomer's

**Found by** a tester of the fixes to names.

**How it showed.** A leaver's only desktop was deleted and restored. Their token opened the next desktop of that name. And with a leaver's and a newcomer's both deleted, the first to be restored kept the name.

**Cause.** A restore keeps the generation, and an assignment took all that generation's recorded tokens. A restore looked only at desktops in use.

**Fix.** By [one rule](../user-generations.md), a restored desktop keeps no name. Leaving out old tokens by their dates [failed](lapsed-token-returns-with-desktop.md).

**Cost.** Its user is taken for a newcomer unless it is given back to them first.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
