# A daemon that went back to 044f7a6 left a guest's connections hanging

**Found by** a tester of outward flows.

**How it showed.** They were neither answered nor reset.

**Cause.** Only the new daemon says that a holder has gone.

**Fix.** A supervisor whose daemon knows no holders gives them all up.

**Cost.** None.

**Test.** `TestAConnectionIsResetIfItsHostGoesBackToTheLastRelease`.
