# A site that declared the rest lost let a revoked token in

**Found by** a tester of the lease between sites, at 7e0ec0cd. It was caused by [a fix](site-removal-shuts-users-out.md) in a3789f9b.

**How it showed.** Two sites of three revoked a token while the third was cut off. An admin there declared both lost, and the token worked again.

**Cause.** R13 counted no lost site, so a minority took itself for all.

**Fix.** It counts each that has granted a lease, until that is fenced.

**Cost.** Users wait after a loss of half the sites, until `--switched-off`.

**Test.** `TestASiteThatDeclaresTheRestLostLetsNoRevokedTokenIn`.
