//go:build external

package spec

import "testing"

// The claims are C1, that no twin is left once all sites have answered, and C8, that nothing done to a twin reaches another site.
const review = "review.pml"

func TestAReviewAfterARestartIsSafe(t *testing.T) { holds(t, review, "") }

func TestAReviewOfAForcedLedgerIsSafe(t *testing.T) { holds(t, review, "FORCED=1") }

func TestEachRuleOfAReviewIsNeeded(t *testing.T) {
	for _, c := range []counterexample{
		{"a desktop is not held", "BREAK=1", "8"},
		{"only the registrars are waited for", "BREAK=2", "8"},
		{"the present epoch is compared", "BREAK=3 FORCED=1", "1"},
	} {
		t.Run(c.name, c.in(review))
	}
}
