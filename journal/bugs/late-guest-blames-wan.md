# A guest that answered late was said to have been cut off

**Found by** a tester of the lease between sites, which caused it.

**How it showed.** A guest hung through its daemon's restart, and woke. Its stall was listed as "its site was cut off from the others", in a cluster of one site.

**Cause.** A renewal blamed the site's lease for any process whose lease had ended while its node's had not.

**Fix.** A process that is adopted late is leased at once, and its stall is recorded with that cause.

**Cost.** None.

**Test.** `TestAGuestThatAnswersLateIsTheCauseOfItsOwnStall`.
