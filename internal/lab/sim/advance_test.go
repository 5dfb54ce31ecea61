package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// goAhead gives a host's word that its desktop should move to site b unasked.
func (s stage) goAhead() error {
	return s.wait(s.d.order(ledger.MoveAhead{Name: s.d.name, Epoch: s.d.record.Epoch, ID: fmt.Sprint("g", s.next()), To: "b"}))
}

// seat gives a host's word that the user has connected.
func (s stage) seat() {
	require.NoError(s, s.wait(s.d.order(ledger.NoteUse{Name: s.d.name, Epoch: s.d.record.Epoch, Use: travel.Use{Site: "a"}, Open: true})))
}

func TestAUserWhoConnectsBeforeThePauseKeepsTheDesktop(t *testing.T) {
	playOnce(t, func(s stage) {
		prepared, released := see[handoff.Prepared](s), see[handoff.Release](s)
		require.NoError(s, s.goAhead())
		s.first(prepared) // the ledger takes no word of the user now
		s.d.attended = true
		s.keepsWriting(2 * time.Second)
		require.Empty(s, released.packets)
		s.runsOn("a/1", 0)

		s.d.attended = false
		s.runsOn("b", 2*soon)
		s.rest()
		require.True(s, s.d.record.Awaits)
		require.Empty(s, s.d.record.Travels().Trips)
		s.tour("a")
		s.neverRebooted()
	})
}

func TestAFailoverEndsAMoveAheadAndRemembersTheUser(t *testing.T) {
	playOnce(t, func(s stage) {
		lose[converged](s)
		require.NoError(s, s.goAhead())
		s.d.last.node.crash()
		s.failsOver("a")
		s.heal()
		s.rest()
		require.Equal(s, ledger.Cancelled, s.d.record.Move("").Outcome)

		s.seat()
		s.d.last.node.crash()
		s.failsOver("a")
		require.ErrorIs(s, s.goAhead(), ledger.ErrInUse)
	})
}

func TestASiteKeepsItsLastRoomForThoseWhoAsk(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover, room: 1}, (*plays+3)/4, func(s stage) {
		s.create("bob", "b")
		s.rest()
		declined := see[handoff.Decline](s)
		require.NoError(s, s.goAhead())
		require.Contains(s, s.first(declined).msg.(handoff.Decline).Reason, "keeps the rest of its memory")
		s.tour("b")
	})
}
