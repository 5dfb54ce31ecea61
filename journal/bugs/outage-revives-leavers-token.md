# A silent site let a leaver's token into a newcomer's desktop

**Found by** a tester of the fixes to names.

**How it showed.** A newcomer with no token was given a second desktop while the site of their first was paused.

**Cause.** The unseen desktop was guessed to be of the latest generation that had a token.

**Fix.** `Handover` carries the generation.

**Cost.** A few bytes in each handover.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
