//go:build external

package spec

import "testing"

// The claims are that only the latest memory runs (1), that it runs only on the disk that it knew (2), and that one lost copy loses no save (3).
const sleep = "sleep.pml"

func TestASaveWakesOnceAndOnlyOnItsOwnDisk(t *testing.T) {
	for _, flags := range []string{"RESTORE=0", "RESTORE=1", "RESTORE=2"} {
		t.Run(flags, func(t *testing.T) { holds(t, sleep, flags) })
	}
}

func TestEachRuleOfSleepIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, sleep, []counterexample{
		{"a host resumes its process before the ledger has ended the doze", "", "1"},
		{"a process runs before its save is void", "", "1"},
		{"a save from an earlier doze is taken", "", "1"},
		{"a desktop is asleep with one copy", "", "3"},
		{"the disk's root is not compared", "RESTORE=1", "2"},
		{"a site that knows of its restore keeps its saves", "RESTORE=2", "1"},
	})
}
