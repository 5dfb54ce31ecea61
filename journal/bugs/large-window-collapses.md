# A large TigerVNC window collapses

**Open. Found by** a tester of release 6.

**How it shows.** A window that is enlarged to over 1.39 million pixels, such as 1600×900, snaps back to one row less than its old height. It showed in 8 of 9 such enlargements with the real agent.

**Cause.** `askForSize` first asks the guest for a screen that is one row lower, so that Linux frees the old one. The relay passes that size on. TigerVNC shrinks its window to it, and then asks for it.

**Tried.** Nothing yet. The relay could hold back a size while the guest is on its way to the one that was asked for.

**Test.** `TestAViewerThatAsksForALargeScreenIsNotShownTheStepToIt`.
