//go:build external

package spec

import "testing"

const putBack = "putback.pml"

func TestAFailoverWaitsOnlyForTwoDisksThatHaveGoneBack(t *testing.T) { holds(t, putBack, "") }

func TestEachRuleAboutTwoOldDisksIsNeeded(t *testing.T) {
	for _, c := range []counterexample{
		{"a failover never waits", "HOLD_AT=3", "3"},
		{"it waits after one disk", "HOLD_AT=1", "5"},
		{"a node tells of an entry that it has yet to sync", "EARLY=1", "5"},
		{"nobody has heard from the two since they were saved", "UNHEARD=1", "3"},
	} {
		t.Run(c.name, c.in(putBack))
	}
}

const forgotten = "forgotten.pml"

func TestASourceOutwaitsOnlyACutoverThatWasForgotten(t *testing.T) { holds(t, forgotten, "") }

func TestEachRuleAboutAForgottenCutoverIsNeeded(t *testing.T) {
	for _, c := range []counterexample{
		{"the source pauses before its ledger knows that the attempt was accepted", "BREAK=1", "3"},
		{"the destination keeps no record of STAYED", "BREAK=2", "5"},
		{"it answers STAYED about an attempt that it does not know", "BREAK=3", "3"},
		{"the source takes any unknown attempt for a forgotten one", "BREAK=4", "5"},
		{"it resumes on an operator's leave alone", "BREAK=5", "1"},
	} {
		t.Run(c.name, c.in(forgotten))
	}
}
