# A leaver's restored desktop went to the newcomer

**Found by** a tester of the fixes to names.

**How it showed.** It was restored while the newcomer's only desktop belonged to nobody.

**Cause.** A restore looked for later users only among the name's desktops.

**Fix.** The ledgers record each name's latest generation, and [one rule](../user-generations.md) reads it.

**Cost.** A name and a number for each user, kept for good.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
