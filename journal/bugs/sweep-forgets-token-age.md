# A sweep revokes a replacement token whose age nobody can tell it

**Found by** reading, while fixing [sweep-ends-replacement-token](sweep-ends-replacement-token.md).

**How it shows.** `token revoke ann` misses a site, and Ann gets a new token. When that site hears, it revokes the new token too. Issuing another mends it.

**Cause.** A sweep ends each token that it cannot prove to be younger than the command. The only proof was an age in the memory of the daemons that saw the token issued, and they had 1.5 s to answer.

**What is fixed.**

- A token lists the sweeps that its site still owed to others when it was issued, and those spare it. That needs no age and no answer, and covers a replacement from any site that answered the command.
- A daemon that starts asks its neighbours for ages, so restarts in turn lose none.
- A site asks for the ages of a desktop's tokens half a second after it is offered the desktop, so the source may be silent later.
- A node keeps ages in `run_dir`, on the boot clock and under its incarnation, so that all of a site's daemons may restart at once. It appends on the loop, since a write in the background could lose the race with a restart that follows the token at once.

**What cannot be fixed.** The replacement was issued at a site that had not heard, and one of these holds:

- All of that site's machines have rebooted at once. No fix is possible without trusting dates. The ledger is the same whether the token is new, or old and dated by a clock that was ahead, and sparing that one would undo a revocation.
- It came within the first tenth of the wait, which is the allowance for clocks' rates.

A token that `assign` has copied to another site takes neither proof along, so it still depends on the 1.5 s.

**Cost.** Up to 27 small messages for a move of a desktop whose tokens' ages its destination lacks. A source of cf2d4c0 logs each as dropped. A token lists up to four IDs.

**Test.** `TestASweepEndsAReplacementAfterAPowerCut` shows the limit. The fixes have `TestASweepSparesAReplacementAfterItsWholeSiteHasRestarted`, `TestATokenThatWasIssuedAfterASweepWasHeardNeedsNoAge`, `TestASweepSparesAReplacementAfterRestartsInTurn` and `TestASweepSparesAReplacementWhoseIssuerIsSilent`.

`TestASweepSparesAReplacementAfterAPowerCut` asserts the right behaviour, and is expected to fail.
