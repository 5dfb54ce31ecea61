# The console's figures differed from the commands'

**Found by** the review of cf2d4c0.

**How it showed.** It showed 95 Mbit/s where the commands said 94. It counted deleted desktops as short of replicas, though not as desktops. It listed a lost site as a standby, and took 0 commuters for 1.

**Cause.** Go rounds 94.5 to the even number, and JavaScript rounds it up. The count and the list came from the ledger's records unfiltered. The page replaced any false value with its default.

**Fix.** The page rounds rates as the commands do, and refuses a factor that is not above 0. The count of degraded desktops, in `status` and the metrics too, leaves out deleted ones, which the alarm still names. A lost site is no standby.

**Cost.** None.

**Test.** `TestTheConsoleRoundsAndRefusesAsTheCommandsDo`, `TestADeletedDesktopIsNotCountedAsDegraded` and `TestALostSiteIsNoStandby`.
