# A recovered desktop had no user, or an earlier one

**Found by** a tester. The other cases came from reading the code.

**How it showed.** A desktop that got its first user after its checkpoint was recovered with none.

**Cause.** Standbys were told of a change of user only if there had been one before. Five more cases gave an old user:

- Two changes in one epoch were ordered by their nodes' clocks.
- The last change that a standby had heard of overruled a checkpoint that was later still.
- A site dropped the news if it came before the verdict on the desktop's leaving, or before the news of its creation.
- The recovering site had missed news that another had.
- The plan of `desktop recover` showed the checkpoint's user.

**Fix.** Every change is a handover, which is dated after the last. A checkpoint names the latest before it. A site keeps one that comes early. The registrar collects them in its name sync, and sends the latest with its grant. Sending them as revocations after a loss was tried first, and lost the race with the recovery. The plan shows the user that the checkpoint's site would give.

**Cost.** A checkpoint grows by about 100 bytes. A change that no other site has heard of is still lost with its site, and `status` says so meanwhile.

**Test.** `TestARecoveryKeepsADesktopsFirstUser` and the three that follow it in `internal/control/ledger`, and `TestARecoveryKeepsAChangeOfUserThatOnlyAnotherSiteHeardOf` in the simulation.
