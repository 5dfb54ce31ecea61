# A user whose site was down was taken for a newcomer

**Found by** a tester of the fixes to names.

**How it showed.** Her token did not open the desktop that she was lent, and a recovery or a restore then gave her own to nobody. No release had this.

**Cause.** With no desktop in sight, the name got a new [generation](../user-generations.md).

**Fix.** A desktop's registrars and standbys know its site, its user and its deletion. If they have one of the user's at a silent or lost site, the name means that user.

**Rejected.** Assuming the same user in every outage would let leavers in. Refusing would stop operators just when they need to lend desktops.

**Cost.** Each site passes over its records once more when it is asked for a user's tokens. It misses a desktop whose registrars and standbys are all silent.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing` and `TestASiteKnowsTheTracesOfAUser`.
