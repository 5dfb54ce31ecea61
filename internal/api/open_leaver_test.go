package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestADeletionBehindACutLeavesANewcomerNoEarlierToken(t *testing.T) {
	inherited := func(cutFirst bool) []pki.TokenID {
		s := newStory(t, 0)
		s.create("old", "a")
		s.assign("old", false)
		s.issue()
		s.deliver()
		require.Len(t, s.record("old").Unrevoked(), 1)
		s.do("a", ledger.Trash{Name: "old", For: time.Hour})
		if !cutFirst {
			s.deliver()
		}
		s.silent = "a"
		s.create("new", "b")
		s.assign("new", false)
		s.silent = ""
		s.deliver()
		return s.record("new").Unrevoked()
	}
	require.Empty(t, inherited(false))
	tokens := inherited(true)
	openbug.Shows(t, "split-delete-keeps-leavers-token", func(t openbug.T) { require.Empty(t, tokens) })
}
