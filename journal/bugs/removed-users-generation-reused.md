# A newcomer got a removed user's generation

**Found by** a tester of the fixes to names.

**How it showed.** Once the leaver's tokens had expired, their running desktop went to the newcomer with no `--keep-memory`.

**Cause.** A new generation was above those of desktops and tokens, but not those of desktops' former users.

**Fix.** Each site records a name's latest generation.

**Cost.** One field in an answer.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing` and `TestASiteKnowsTheTracesOfAUser`.
