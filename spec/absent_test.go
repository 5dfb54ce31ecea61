//go:build external

package spec

import "testing"

const absent = "absent.pml"

func TestWaitingForTheThirdCopyIsSafe(t *testing.T) { holds(t, absent, "") }

func TestTwoCopiesWouldDoIfEveryRestoreShowed(t *testing.T) { holds(t, absent, "RULE=3 OLD=1") }

func TestTwoCopiesThatShowNoRestoreDoOnATrueWord(t *testing.T) { holds(t, absent, "RULE=4 OLD=1") }

func TestNoRuleGoesOnWithTwoCopiesOfWhichOneHasRebooted(t *testing.T) {
	for _, c := range []counterexample{
		{"any two will do", "RULE=1 OLD=1", "3"},
		{"two that are equal will do", "RULE=2 OLD=1", "3"},
		{"two that are equal and show no restore will do", "RULE=3", "3"},
		{"two that show no restore will do with nobody's word", "RULE=4", "3"},
	} {
		t.Run(c.name, c.in(absent))
	}
}

func TestANoteLetsAVoterThatStoppedCleanlyGoOnWithOneOther(t *testing.T) { holds(t, absent, "NOTE=1") }

func TestANoteNeedsEachOfItsRules(t *testing.T) {
	for _, c := range []counterexample{
		{"the position need not match", "NOTE=2", "3"},
		{"it outlasts its use", "NOTE=3", "3"},
		{"both others get one", "NOTE=4", "3"},
		{"one that comes late is kept", "NOTE=5", "3"},
		{"a daemon that merely restarts does not ask its holder", "NOTE=6", "3"},
	} {
		t.Run(c.name, c.in(absent))
	}
}
