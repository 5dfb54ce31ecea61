# A resumed desktop went back to its former user

**Found by** a tester of the core.

**How it showed.** A desktop was assigned while its source was in doubt about the cutover, and a third site confirmed that. Its new site was lost, and it resumed as the leaver's, whose token opened it.

**Cause.** The one of [resumed-desktop-has-unlisted-standby](resumed-desktop-has-unlisted-standby.md): it kept its access from the pause.

**Fix.** The answers to the doubt carry each site's handover, and the latest is applied as in a recovery. Unlike a recovered desktop, a resumed one has the former user's memory. So a handover now says which memory went with it, and the desktop reboots unless that is the pause's, or it goes to nobody or to the same person.

**Cost.** That reboot. As after a recovery, the new user needs a new token. A ledger in protocol version 4 neither sends a handover in its answer nor takes one.

**Test.** `TestAResumedDesktopKeepsTheUserThatItGotAfterItsCutover`.

**What 7abad894 left.** The bug remained at [a source in protocol version 4](declare-lost-resumes-old-state.md). A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
