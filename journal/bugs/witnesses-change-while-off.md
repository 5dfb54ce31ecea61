# A site whose witnesses changed while it was off waited for every site

**How it showed.** A site lost power. Before it was back, one of its six witnesses was declared lost, or a site was added that the hash ranks among them. At 100 sites that is 6% of such changes.
Its desktops ran, but none could leave until every site had answered, or an operator had run `site recover --not-restored`.

**Cause.** `State.Corroborated` trusted only the set of witnesses that today's sites give. A ledger with an older set may be a backup from before a hand-over, and the serials since would be with the new set alone.

**Fix.** Whatever sets there were in between, each serial reached f + 1 sites, and every site's answer to a review has the serial that it keeps. So with a changed set, the hold ends once at most f of all sites are silent or newly lost.

**Not chosen.** Asking the old set whether it confirmed a hand-over fails if that serial was pending in the backup. Asking the old set and the new misses a third one in between.

**What the model found.** `spec/witness.pml` now has a change of the set, and that showed an older hole, which takes two restores. A backup from before the change is restored, and lets a desktop go under the serial that hands over, which only the old set has.
A backup from after the change then asks only the new set. So what waited for a hand-over now waits for the next serial too.
With two restarts and three serials, the search has no error for a lost witness (52 million states), or for an added one (91 million). It has one change, and never two.
A reviewer found a hole that takes two: a site is added, confirms a serial, and is lost, so that the set looks unchanged. Such a site now counts as silent too (`TestASiteThatWasAddedAndLostAgainMayHaveBeenAWitness`).

**What is left.** With one witness lost and two other sites silent, the site still waits. Those three may hold the only word of a move.

**Test.** `TestAWitnessIsLostWhileASiteIsOff` in `internal/lab/sim`, and `TestAHandOverBetweenWitnessesDisclosesNothing` in `internal/control/ledger`.
