//go:build external

package spec

import "testing"

// The claims are C1, that no twin is left once all sites have answered, C8, that nothing done to a twin reaches another site,
// and C9, that no token which has ended opens a desktop.
const review = "review.pml"

func TestAReviewAfterARestartIsSafe(t *testing.T) { holds(t, review, "") }

func TestAReviewOfAForcedLedgerIsSafe(t *testing.T) { holds(t, review, "FORCED=1") }

func TestAReviewBeginsWheneverAnEntryMayBeLost(t *testing.T) {
	holds(t, "voters.pml", "")
}

func TestAReviewIsNeededWhenOnlyTwoVotersRestart(t *testing.T) {
	counterexample{"only a whole site's restart begins one", "REVIEW_AT=3", "1"}.in("voters.pml")(t)
}

func TestEachRuleOfAReviewIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, review, []counterexample{
		{"a desktop is not held", "", "8"},
		{"only the registrars are waited for", "", "8"},
		{"the present epoch is compared", "FORCED=1", "1"},
		{"a token opens a held desktop", "", "9"},
		{"any site's answer lets users in", "", "9"},
		{"revocations follow the answer", "", "9"},
	})
}

// The claims are C1, and C3, that no copy is given up unless another site has the desktop.
const rumour = "rumour.pml"

func TestPursuingARumourIsSafe(t *testing.T) { holds(t, rumour, "") }

func TestEachRuleOfARumourIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, rumour, []counterexample{
		{"a third site's word is enough", "", "3"},
		{"a copy goes on without a grant", "", "1"},
		{"news with no claim is given back as an erasure", "", "3"},
	})
}

// The claims are C1, C3, that no write is displaced unless an operator wants the other copy, and C5, that one copy is left.
const twins = "twins.pml"

func TestKeepingBothTwinsIsSafe(t *testing.T) { holds(t, twins, "") }

func TestEachRuleOfTwinsIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, twins, []counterexample{
		{"a later epoch is enough", "", "3"},
		{"ancestry is enough", "", "5"},
		{"a copy that was chosen too gives way", "", "5"},
		{"the loser's lease is not waited out", "", "1"},
		{"a choice outlasts a restore", "", "3"},
		{"neither copy is held", "", "1"},
		{"ancestry decides after an operator was asked", "", "5"},
	})
}

// The claims are C8 again, for a review that some sites never answer, and C3, that no disk boots behind a silent site's checkpoint.
const witness = "witness.pml"

func TestWitnessesMayEndAHold(t *testing.T) { holds(t, witness, "") }

func TestAWitnessMayBeLost(t *testing.T) { holds(t, witness, "CHANGE=2 SERIALS=2") }

func TestAWitnessMayBeLostAndLeftOn(t *testing.T) { holds(t, witness, "CHANGE=3 RESTARTS=1") }

func TestALostWitnessCountsOnceAllKnow(t *testing.T) {
	holds(t, witness, "CHANGE=3 RESTARTS=1 AGREED=1")
}

func TestWitnessesMayBeRestoredToo(t *testing.T) { holds(t, witness, "FORGETS=2 SERIALS=1") }

func TestWitnessesCoverCheckpoints(t *testing.T) { holds(t, witness, "COPIES=1 SERIALS=2 RESTARTS=1") }

func TestEachRuleOfWitnessesIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, witness, []counterexample{
		{"a move does not wait for its serial", "", "8"},
		{"one witness confirms a serial", "", "8"},
		{"one witness ends the hold", "", "8"},
		{"a pending move's destination need not answer", "", "8"},
		{"a serial has no stamp", "", "8"},
		{"a witness keeps the first of two with one count", "", "8"},
		{"a move that was pending at a restart needs no new serial", "", "8"},
		{"witnesses that are no longer the rightful ones end the hold", "CHANGE=1 SERIALS=2", "8"},
		{"a lost site does not count as silent", "CHANGE=2 SERIALS=2", "8"},
		{"the serial that hands over covers a move", "CHANGE=1", "8"},
		{"a lost witness counts as one that has confirmed", "CHANGE=3 RESTARTS=1", "8"},
		{"a serial from before a change hands over", "CHANGE=3 RESTARTS=1", "8"},
		{"a witness that has restarted counts", "FORGETS=2 SERIALS=1", "8"},
		{"a ledger that may be old records eras", "FORGETS=2 SERIALS=1", "8"},
		{"a checkpoint waits for no serial", "COPIES=1 SERIALS=2 RESTARTS=1", "3"},
		{"a checkpoint is read after its serial", "COPIES=1 SERIALS=2 RESTARTS=1", "3"},
	})
}

// The claim is C8, among three sites.
const third = "third.pml"

func TestOneOfThreeSitesMayBeTheOnlyWitness(t *testing.T) { holds(t, third, "") }

func TestAnOnlyWitnessMayBeLost(t *testing.T) { holds(t, third, "LOSE=1") }

func TestEachRuleOfAnOnlyWitnessIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, third, []counterexample{
		{"any other site's answer ends the hold", "", "8"},
		{"a site goes on without its witness as soon as the third is back", "", "8"},
		{"a serial from before the third was back hands over", "", "8"},
		{"a witness that is handing over ends the hold", "", "8"},
		{"a lost witness is done without before it is fenced", "LOSE=1", "8"},
		{"a fenced witness answers a backup that nobody has announced", "LOSE=1", "8"},
	})
}

// The claims are C3, that no node gives up an entry which it knows to be committed, C5, that no node leaves a log that has a quorum,
// and C6, that logs with one term have one origin.
const fork = "fork.pml"

func TestForcingALedgerIsSafe(t *testing.T) { holds(t, fork, "") }

func TestForcingALedgerBesideAQuorumIsSafe(t *testing.T) { holds(t, fork, "STEADY=1") }

func TestEachRuleOfAForkIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, fork, []counterexample{
		{"a node follows a fork that lacks its entries", "", "3"},
		{"a node that has a lease follows a fork", "STEADY=1", "5"},
		{"a term does not say who forced it", "", "6"},
		{"a fork that is in use follows a higher one from its index", "", "3"},
		{"a fork that is in use defers to a lower one", "", "3"},
	})
}
