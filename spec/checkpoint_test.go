//go:build external

package spec

import (
	"fmt"
	"testing"
)

// The claim is C7, that no last copy goes unasked.
const standby = "standby.pml"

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
