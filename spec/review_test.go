//go:build external

package spec

import "testing"

// The claims are C1, that no twin is left once all sites have answered, C8, that nothing done to a twin reaches another site,
// and C9, that no token which has ended opens a desktop.
const review = "review.pml"

func TestAReviewAfterARestartIsSafe(t *testing.T) { holds(t, review, "") }

func TestAReviewOfAForcedLedgerIsSafe(t *testing.T) { holds(t, review, "FORCED=1") }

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
