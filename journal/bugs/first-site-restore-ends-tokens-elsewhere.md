# A restore of the first site ends tokens elsewhere

**Found by** a tester of the operator's tools.

**How it shows.** Site a is saved with its keys while it is the only site. Site b is added, and a desktop moves there. When a is restored, that user's token is refused at b for good, with no alarm: in 2 runs of 5 with b in reach, and 2 of 2 behind a cut. In those runs a also ran the desktop while b did, as in [restored-first-site-skips-review](restored-first-site-skips-review.md).

**Cause.** `revokeUnwitnessed` acts at once if the ledger lists one site, and so races the fetch of the roster. The revocations then spread.

**Fix.** The site [only suspends its tokens](../without-proof.md), which no other site hears of. Once it has found the others, an operator's `--restored` takes them from its own desktops alone.

**Rejected.** Waiting for the roster before an only site's first boot, which does not help behind a cut.

**Test.** `TestARestoreOfTheFirstSiteEndsNoTokenElsewhere`, and `TestASiteThatIsRestoredWithItsKeysFromBeforeAnyOtherFindsTheOthers` on real nodes.
