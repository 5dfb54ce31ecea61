# A site kept a witness's earlier era

**Found by** playing `TestWitnessesThatHaveRestartedEarlierVouchForAPowerCut` at more seeds. It failed at 9 of 100.

**How it showed.** Two sites restarted. A third then lost power while the fourth was silent, and booted nothing until that one answered, although its two other witnesses had. Nothing was lost, and the site's next move or checkpoint would have mended its record.

**Cause.** A ledger begins a review, and so an era, as each of its nodes joins, within a millisecond or so. Each review's question goes to a random node of the other site, which proposes to record the era. The proposals commit in any order, and eras are random, so the ledger cannot tell which is the later.

**Fix.** A ledger that changes its record of a witness's era issues a serial. The witness answers that with its present era, so whichever news comes last, the record ends up right. A restart costs each site that it witnesses for a serial or two.
Ordering eras by their review's round was rejected, since a restore sets the round back.

**Test.** `TestLateNewsOfAWitnessesEarlierEraCostsNoPowerCutItsVouching`. The first script now fails at 1 seed of 100, in which it cuts the power 22 ms after the witness's answer has left, before any record could be committed.
