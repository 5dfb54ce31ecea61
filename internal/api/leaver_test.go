package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// leaverBehindACut has the user's only desktop deleted at a site that is silent, and returns their token.
func leaverBehindACut(t *testing.T) (*story, []pki.TokenID) {
	s := newStory(t, 0)
	s.create("old", "a")
	s.assign("old", false)
	s.issue()
	s.deliver()
	tokens := s.record("old").Unrevoked()
	require.Len(t, tokens, 1)
	s.silent = "a"
	s.do("a", ledger.Trash{Name: "old", For: time.Hour})
	return s, tokens
}

func (s *story) heal() {
	s.silent = ""
	s.deliver()
	s.deliver()
}

func TestADeletionBehindACutLeavesANewcomerNoEarlierToken(t *testing.T) {
	s, _ := leaverBehindACut(t)
	s.remove("b")
	s.deliver()
	for i, name := range []string{"first", "second", "third"} {
		s.create(name, townSites[1+i/2])
		s.assign(name, false)
		s.assign(name, false) // as a creation does
		s.deliver()
	}
	s.heal()
	for _, name := range []string{"first", "second", "third"} {
		require.Empty(t, s.record(name).Unrevoked(), name)
	}
	s.create("later", "d")
	s.assign("later", false)
	require.Empty(t, s.record("later").Unrevoked())
	c, err := s.namesakes().restore(s.record("old"))
	require.NoError(t, err)
	require.Empty(t, c.User, "the leaver's desktop is not the newcomer's")
}

func TestANewcomerKeepsATokenFromDuringTheCut(t *testing.T) {
	s, leavers := leaverBehindACut(t)
	s.remove("b")
	s.deliver()
	s.create("new", "b")
	s.assign("new", false)
	s.issue()
	s.heal()
	own := s.record("new").Unrevoked()
	require.Len(t, own, 1)
	require.NotEqual(t, leavers, own)
	s.create("later", "c")
	s.assign("later", false)
	require.Equal(t, own, s.record("later").Unrevoked())
}

func TestTheSameUserOutlastsADeletionBehindACut(t *testing.T) {
	s, tokens := leaverBehindACut(t)
	s.create("new", "b")
	s.assign("new", true)
	s.heal()
	require.Equal(t, tokens, s.record("new").Unrevoked())
}

// No site is asked to vouch for the operator's word, so none can deny it: not one that is lost, nor one that the desktop has left.
func TestTheSameUserKeepsTheirTokensWhateverBecomesOfTheSilentSites(t *testing.T) {
	s := newStory(t, 0)
	s.create("lost", "a")
	s.assign("lost", false)
	s.issue()
	s.deliver()
	s.silent = "a"
	require.True(t, s.opensANewDesktop("lent", "b", true))
	s.losesA()
	s.heal()
	s.silent = "b"
	require.True(t, s.opensANewDesktop("next", "c", true))
	require.Nil(t, s.record("next").Presumed)
	s.heal()
	require.NotEmpty(t, s.record("next").Unrevoked())
}

func TestALeaversTokenOpensNothingWhileTheCutLasts(t *testing.T) {
	s, _ := leaverBehindACut(t)
	s.create("new", "b")
	require.True(t, s.asks("new"))
	s.remove("b")
	s.assign("new", false)
	s.deliver()
	require.Empty(t, s.record("new").Unrevoked())
}

func TestANewcomerSharesNothingWithAUserWhoseDesktopWasOnlyOutOfSight(t *testing.T) {
	s := newStory(t, 0)
	s.create("old", "a")
	s.assign("old", false)
	s.issue()
	s.deliver()
	s.silent = "a"
	s.remove("b")
	s.deliver()
	require.False(t, s.opensANewDesktop("new", "b", false))
	s.issue()
	s.heal()
	require.Empty(t, s.record("old").Unrevoked())
	require.Len(t, s.record("new").Unrevoked(), 1)
}
