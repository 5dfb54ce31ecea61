//go:build external

package spec

import "testing"

// The claims are C3, that the host and each quorum have every acknowledged write, and C5, that a mere restart unlists nothing.
const mark = "mark.pml"

func TestAReplicaThatGoesBackWithoutARebootIsUnlisted(t *testing.T) { holds(t, mark, "") }

func TestEachRuleAboutMarksIsNeeded(t *testing.T) {
	eachRuleIsNeeded(t, mark, []counterexample{
		{"a replica that is behind its mark stays listed", "", "3"},
		{"a write is acknowledged before the mark is raised", "", "3"},
		{"a peer whose mark is a copy stays listed", "", "3"},
		{"a host whose mark is a copy does without a peer", "", "3"},
		{"a host that has its mark asks no peer", "", "3"},
		{"the mark lacks the last write that was sent", "", "5"},
	})
}

func TestAMarkThatGoesBackUnnoticedShowsOnlyToAHostThatHearsBothPeers(t *testing.T) {
	for _, c := range []counterexample{{"it is a peer's", "UNSEEN=1", "3"}, {"a peer is silent", "UNSEEN=2", "3"}} {
		t.Run(c.name, c.in(mark))
	}
}
