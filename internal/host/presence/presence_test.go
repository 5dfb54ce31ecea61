package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const gap = 20 * time.Minute

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

// A rig is a tracker, and a record that takes its notes.
type rig struct {
	*Tracker
	record ledger.Desktop
}

func newRig() *rig {
	return &rig{NewTracker(gap, gap), ledger.Desktop{Name: "ann", Site: "a", Epoch: 1, History: ledger.History{Commute: ledger.Commute{Home: "a", Work: "b"}}}}
}

func (r *rig) hear(at time.Duration, s Sign) {
	s.Desktop = "ann"
	r.Hear(noon.Add(at), s)
}

func (r *rig) state(t *testing.T, at time.Duration) State {
	s := r.Of(noon.Add(at), &r.record)
	if n := s.Note; n != nil {
		if r.record.Seat.Use, r.record.Uses = (travel.Use{}), travel.WithUse(r.record.Uses, n.Use, n.Gap); n.Open {
			r.record.Seat.Use = n.Use
		}
		require.Nil(t, r.Of(noon.Add(at), &r.record).Note, "one note says all")
	}
	return s
}

func use(site cluster.Site, from, until time.Duration) travel.Use {
	return travel.UseOf(site, noon.Add(from), noon.Add(until))
}

func TestAUserIsConnectedUntilTheLastFarewell(t *testing.T) {
	r := newRig()
	require.Equal(t, State{Unsure: true}, r.state(t, 0))
	require.Equal(t, State{}, r.state(t, ListenFor))
	r.hear(time.Minute, Sign{Session: 1, Site: "a"})
	require.Equal(t, []string{"ann"}, r.News())
	require.True(t, r.state(t, time.Minute).Connected)
	r.hear(2*time.Minute, Sign{Session: 1, Site: "a"})
	require.Empty(t, r.News())
	r.hear(2*time.Minute, Sign{Session: 2, Site: "a"})
	r.hear(3*time.Minute, Sign{Session: 1, Site: "a", Farewell: true})
	require.Equal(t, State{Connected: true}, r.state(t, 3*time.Minute))
	r.hear(4*time.Minute, Sign{Session: 2, Site: "a", Farewell: true})
	require.False(t, r.state(t, 4*time.Minute).Connected)
	require.Equal(t, ledger.Agenda{Uses: []travel.Use{use("a", time.Minute, 4*time.Minute)}}, r.record.Agenda)
}

func TestASessionEndsWhenItsClientBeginsAnother(t *testing.T) {
	r := newRig()
	r.hear(0, Sign{Session: 1, Channel: 7, Site: "a"})
	r.hear(time.Second, Sign{Session: 2, Channel: 7, Site: "a"})
	r.hear(time.Second, Sign{Session: 3, Channel: 8, Site: "a"})
	r.hear(2*time.Second, Sign{Session: 2, Channel: 7, Site: "a", Farewell: true})
	require.True(t, r.state(t, 2*time.Second).Connected)
	r.hear(3*time.Second, Sign{Session: 3, Channel: 8, Site: "a", Farewell: true})
	require.False(t, r.state(t, 3*time.Second).Connected)
}

func TestASilentUserIsWaitedForButTheirUseEndsWithTheLastPacket(t *testing.T) {
	r := newRig()
	r.hear(0, Sign{Session: 1, Site: "a"})
	r.state(t, 0)
	r.hear(time.Minute, Sign{Session: 1, Site: "b"})
	require.Equal(t, cluster.Site("b"), r.state(t, time.Minute).Note.Use.Site)
	r.hear(2*time.Minute, Sign{Session: 1, Site: "b"})
	require.True(t, r.state(t, 2*time.Minute+gap).Connected)
	require.False(t, r.state(t, 3*time.Minute+gap).Connected)
	require.Equal(t, use("b", time.Minute, 2*time.Minute), r.record.Uses[1])
	require.Zero(t, r.record.Seat)
}

func TestANewHostStartsFromTheLedger(t *testing.T) {
	r := newRig()
	r.record.Seat.Use = use("a", -8*time.Hour, -8*time.Hour)
	require.True(t, r.state(t, 0).Connected)
	r.hear(time.Second, Sign{Session: 2, Site: "b", Operator: true})
	r.hear(2*time.Second, Sign{Session: 2, Site: "b", Operator: true, Farewell: true})
	require.Equal(t, State{Connected: true}, r.state(t, gap))
	require.False(t, r.state(t, gap+time.Second).Connected)
	require.Zero(t, r.record.Seat)

	r.record.Seat.Use, r.record.Epoch = use("a", time.Hour, time.Hour), 2
	require.True(t, r.state(t, 2*time.Hour).Connected)
	r.hear(2*time.Hour+time.Second, Sign{Session: 1, Site: "a", Farewell: true})
	require.False(t, r.state(t, 2*time.Hour+time.Second).Connected)
}

func TestAnOperatorHoldsADesktopAndTeachesNoHabit(t *testing.T) {
	r := newRig()
	r.hear(0, Sign{Session: 1, Site: "a", Operator: true})
	require.True(t, r.state(t, 0).Connected)
	r.hear(time.Minute, Sign{Session: 1, Site: "a", Operator: true, Farewell: true})
	require.Equal(t, State{}, r.state(t, time.Minute))
	require.Zero(t, r.record.Agenda)
}

func TestAVisitBetweenTwoReviewsIsNotedOnceAndSessionsAreBounded(t *testing.T) {
	r := newRig()
	r.hear(0, Sign{Session: 1, Site: "a"})
	r.hear(time.Second, Sign{Session: 1, Site: "a", Farewell: true})
	require.Equal(t, use("a", 0, time.Second), r.state(t, time.Minute).Note.Use)
	for session := range uint64(1000) {
		r.hear(time.Hour, Sign{Session: 1 + session, Site: "a"})
	}
	require.Len(t, r.desks["ann"].visits, maxVisits)
}

func TestAFormerUsersVisitIsNotTheNextOnes(t *testing.T) {
	r := newRig()
	r.record.User = "ann"
	r.hear(0, Sign{Session: 1, Site: "a"})
	r.state(t, 0)
	r.record.User, r.record.Agenda = "bob", ledger.Agenda{}
	require.Nil(t, r.state(t, time.Minute).Note)
	require.Equal(t, State{}, r.state(t, time.Hour))
}

func TestASiteThatAUserOnlyComesThroughIsNoHabit(t *testing.T) {
	r := newRig()
	r.hear(0, Sign{Session: 1, Site: "x"})
	require.Equal(t, use("a", 0, 0), r.state(t, 0).Note.Use)
	r.record.Uses = append(r.record.Uses, use("x", time.Second, time.Second)) // they ask for the desktop there
	r.hear(time.Minute, Sign{Session: 1, Site: "x"})
	require.Equal(t, use("x", time.Minute, time.Minute), r.state(t, time.Minute).Note.Use)
}
