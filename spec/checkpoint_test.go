//go:build external

package spec

import (
	"fmt"
	"testing"
)

// The claims are C7, that no last copy goes unasked, C6, that what was deleted is recovered as deleted, and C9, that nothing is set aside without cause.
const (
	standby = "standby.pml"
	setback = "setback.pml"
)

// eachRuleIsNeeded removes the rules in turn, the first with BREAK=1.
func eachRuleIsNeeded(t *testing.T, model string, rules []counterexample) {
	for i, c := range rules {
		c.flags += fmt.Sprintf(" BREAK=%d", i+1)
		t.Run(fmt.Sprint(i+1, " ", c.name), c.in(model))
	}
}

func TestReplacingAStandbysReplicaIsSafe(t *testing.T) { holds(t, standby, "") }

func TestEachRuleOfAReplacementIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, standby, []counterexample{
		{"a spare needs only the blocks", "", "7"},
		{"any checkpoint will do", "", "7"},
		{"a checkpoint is copied from one node", "", "7"},
		{"a silent replica is replaced though no other has a checkpoint", "", "7"},
		{"a spare needs no layers", "", "7"},
	})
}

func TestASetbackReplacesNoLaterCheckpoint(t *testing.T) { holds(t, setback, "") }

func TestEachRuleOfASetbackIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, setback, []counterexample{
		{"a desktop that goes back is not marked", "", "7"},
		{"only a sighting brings the mark", "", "7"},
		{"a new checkpoint does not take a mark that its desktop has lost", "", "9"},
		{"the registrar is not told of a deletion", "", "6"},
		{"a checkpoint brings no resumptions", "", "7"},
		{"only the latest resumption is kept", "", "7"},
		{"a checkpoint has the host's own position", "", "9"},
		{"a desktop that arrives brings no resumptions", "", "7"},
	})
}
