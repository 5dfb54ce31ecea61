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
