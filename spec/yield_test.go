//go:build external

package spec

import "testing"

// The claim is C1, that at most one node runs the desktop.
const yield = "yield.pml"

func TestAHostThatCannotRunADesktopYieldsItSafely(t *testing.T) {
	for _, flags := range []string{"STOPPED=0", "STOPPED=1"} {
		t.Run(flags, func(t *testing.T) { holds(t, yield, flags) })
	}
}

func TestEachRuleOfAYieldIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, yield, []counterexample{
		{"a host that has a process yields", "", "1"},
		{"a yield ends the wait for the revoked host's lease", "", "1"},
		{"the lease of a stopped desktop's host is not waited out", "STOPPED=1", "1"},
	})
}
