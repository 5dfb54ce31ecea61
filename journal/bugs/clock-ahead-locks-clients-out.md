# A clock that was briefly ahead locked clients out for months

**Found by** a tester of nodes' settings and clocks, at 044f7a6.

**How it showed.** A site's clocks were 60 days ahead for 15 s. From then on every command failed with "not yet valid".

**Cause.** Each node renewed its certificate, which began at the signer's date. It renewed only by age, which was then negative, and refused a certificate that ended sooner.

**Fix.** A node's certificate begins when the cluster's does, so no clock makes one that is early. One that lasts longer than any may is renewed at once, and may be replaced by a shorter one. That also mends a certificate which 044f7a6 has dated wrongly.

**Cost.** None.

**Not covered.** The ledger also forgets users' tokens by a date that is ahead.

**Test.** `TestACertificateFromAClockThatWasAheadIsGoodAtOnceAndIsReplaced`.
