# A restore of the first site ends tokens elsewhere

**Found by** a tester of the operator's tools.

**How it shows.** Site a is saved with its keys while it is the only site. Site b is added, and a desktop moves there. When a is restored, that user's token is refused at b for good, with no alarm: in 2 runs of 5 with b in reach, and 2 of 2 behind a cut. In those runs a also ran the desktop while b did, as in [restored-first-site-skips-review](restored-first-site-skips-review.md).

**Cause.** `revokeUnwitnessed` acts at once if the ledger lists one site, and so races the fetch of the roster. The revocations then spread.

**What is left.** All of it: there is no fix and no test yet. Waiting for the roster before an only site's first boot might close it while b is in reach, but not behind a cut.
