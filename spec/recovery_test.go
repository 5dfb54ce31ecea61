//go:build external

package spec

import (
	"fmt"
	"testing"
)

// Besides C1 and C2, the claims are C6, that a recovered disk is its checkpoint, and C7, that no last copy goes unasked.
const recovery = "recovery.pml"

func TestRecoveryIsSafe(t *testing.T) { holds(t, recovery, "") }

func TestEachRuleOfRecoveryIsNeeded(t *testing.T) {
	for i, c := range []counterexample{
		{"any state of a standby is a checkpoint", "", "6"},
		{"a standby boots as it is", "", "6"},
		{"a lost site's blocks are still taken", "", "6"},
		{"the registrar grants every recovery", "", "127"},
		{"the registrar grants before its name sync", "", "127"},
		{"a site reports while a cutover from the lost site is open", "", "127"},
		{"the new epoch is the next that the registrar knows of", "", "2"},
		{"a standby is evicted while its desktop cannot be found", "", "7"},
		{"a site that comes back does not ask", "", "1"},
	} {
		c.flags = fmt.Sprintf("BREAK=%d", i+1)
		t.Run(fmt.Sprint(i+1, " ", c.name), c.in(recovery))
	}
}

func TestEachAssumptionOfRecoveryIsNeeded(t *testing.T) {
	for _, c := range []counterexample{
		{"a running site is declared lost", "HASTY=1", "1"},
		{"a lost site comes back cut off", "CUT=1", "1"},
	} {
		t.Run(c.name, c.in(recovery))
	}
}

const doubt = "doubt.pml"

func TestEndingADoubtIsSafe(t *testing.T) { holds(t, doubt, "") }

func TestEachRuleOfADoubtIsNeeded(t *testing.T) {
	for i, name := range []string{
		"the desktop resumes while a site is silent",
		"a site names only the desktops that it owns",
		"a site answers while a cutover from a lost site is open",
		"a site answers before it has lost the same sites",
		"answers outlast the loss of another site",
		"an answer leaves out a standby",
	} {
		t.Run(fmt.Sprint(i+1, " ", name), counterexample{name, fmt.Sprintf("BREAK=%d", i+1), "1"}.in(doubt))
	}
}
