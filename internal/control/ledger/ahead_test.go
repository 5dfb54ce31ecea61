package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

var goAhead = MoveAhead{Name: "ann", Epoch: 1, ID: "g", To: "b"}

// goingAhead has ann's desktop on its way to site b.
func goingAhead(t *testing.T) fixture {
	f := annsFixture(t)
	require.ErrorIs(t, f.ErrIfStays(f.Desktop("ann")), ErrTooNew)
	f.Version = Version6
	require.NoError(t, f.at(0, goAhead))
	return f
}

func connects(name string, epoch cluster.Epoch, from cluster.Site, after time.Duration) NoteUse {
	return NoteUse{Name: name, Epoch: epoch, Use: travel.UseOf(from, noon.Add(after), noon.Add(after)), Open: true}
}

func TestAMoveAheadGivesWayToEverything(t *testing.T) {
	for reason, c := range map[string]Command{
		"somebody is connected": connects("ann", 1, "a", 0),
		"pinned":                SetPin{Name: "ann", Pinned: true},
		"not running":           SetPower{Name: "ann"},
		"moves are paused":      SetPause{Pause: Pause{On: true}, Sites: []cluster.Site{"a"}, Direct: true},
		"node a/1":              StartDrain{Node: "a/1"},
		"site a":                StartDrain{Node: WholeSite, To: []cluster.Site{"b"}},
		"is turned off":         SetUplink{MoveAhead: new(false)},
		"turned off at":         SetUplink{CopyAhead: new(false)},
	} {
		f := goingAhead(t)
		f.do(c)
		d := f.Desktop("ann")
		require.Equal(t, Cancelled, d.Move("g").Outcome, reason)
		require.Contains(t, d.Move("g").Reason, reason)
		require.ErrorContains(t, f.try(MoveAhead{Name: "ann", Epoch: d.Epoch, ID: "h", To: "b"}), reason)
	}
}

func TestAUsersRequestReplacesAMoveAheadAndNeverTheOtherWayRound(t *testing.T) {
	f := goingAhead(t)
	require.NoError(t, f.at(0, RequestMove{Name: "ann", ID: "m", To: "b", Token: f.issue(0), Waited: time.Minute}))
	require.Equal(t, time.Minute, f.Desktop("ann").Pending().Waited)
	require.Equal(t, Superseded, f.Desktop("ann").Move("g").Outcome)
	require.ErrorIs(t, f.try(MoveAhead{Name: "ann", Epoch: 1, ID: "h", To: "b"}), ErrStale)
	require.Equal(t, Asked, f.Desktop("ann").Pending().Kind)
	require.Equal(t, []travel.Use{travel.UseOf("b", noon, noon)}, f.Desktop("ann").Uses)
}

func TestRefusedMovesAheadTakeOnePlaceAndAreRemembered(t *testing.T) {
	f := goingAhead(t)
	for i := range 20 {
		require.NoError(t, f.at(0, EndMove{Name: "ann", ID: f.Desktop("ann").Pending().ID, Outcome: Refused}))
		require.Equal(t, []cluster.Site{"b"}, f.Desktop("ann").Declined(noon.Add(-time.Hour)))
		require.Empty(t, f.Desktop("ann").Declined(noon))
		f.do(MoveAhead{Name: "ann", Epoch: 1, ID: fmt.Sprint(i), To: "b"})
	}
	require.Len(t, f.Desktop("ann").Moves, 1)
	require.NoError(t, f.order(Actor{Name: "ada"}, EndMove{Name: "ann", ID: "19", Outcome: Cancelled}))
	require.NotEmpty(t, f.Desktop("ann").Declined(f.Desktop("ann").Move("").Ended.Add(-time.Hour)), "or it would begin again as soon as an operator had cancelled it")
	for m := range f.Events.Moves {
		require.Equal(t, Uncounted, m.Punctuality(time.Minute, noon))
	}
}

// cameAhead has bob's desktop arrive from site b, where its user last was.
func cameAhead(t *testing.T, version int) fixture {
	f := busyFixture(t)
	f.Version = version
	history := History{
		Moves: []Move{{ID: "g", From: "b", To: "a", Kind: Ahead, Rebalance: version < Version6}}, Commute: Commute{Home: "b", Work: "a", Days: travel.WeekdaysOf(time.Monday)},
		Agenda: Agenda{Uses: []travel.Use{travel.UseOf("b", noon.Add(-time.Hour), noon)}},
	}
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas, History: history}})
	require.NoError(t, f.at(0, Close{Name: "bob", Epoch: 2, Moved: true}))
	return f
}

func TestAMoveAheadIsNoTripAndAUserWhoFindsTheDesktopIsOnTime(t *testing.T) {
	f := cameAhead(t, Version6)
	require.Empty(t, f.Desktop("bob").Travels().Trips)
	require.True(t, f.Desktop("bob").Travels().Came.Equal(noon))
	for i, site := range []cluster.Site{"b", "a", "b", "a"} {
		require.NoError(t, f.at(time.Hour, connects("bob", 2, site, time.Duration(i+1)*time.Hour)))
	}
	moves := slices.Collect(f.Events.Moves)
	require.Len(t, moves, 2)
	require.Equal(t, []any{Found, cluster.Site("b"), OnTime}, []any{moves[0].Kind, moves[0].From, moves[0].Punctuality(time.Minute, noon)})
	require.Equal(t, []any{Ahead, Uncounted}, []any{moves[1].Kind, moves[1].Punctuality(time.Minute, noon)})
	require.Contains(t, f.Desktop("bob").Uses, travel.UseOf("a", noon.Add(2*time.Hour), noon.Add(3*time.Hour)), "a use lasts until the next begins")
}

func TestAMorningsRequestIsNoCorrectionOfTheWayHome(t *testing.T) {
	for after, want := range map[time.Duration]Kind{time.Hour: Correction, 14 * time.Hour: Asked} {
		f := cameAhead(t, Version6)
		require.NoError(t, f.at(0, SetCommute{Name: "bob", Commute: Commute{Home: "a", Work: "b"}}))
		require.NoError(t, f.at(after, RequestMove{Name: "bob", ID: "m", To: "b", Gap: 90 * time.Minute}))
		require.Equal(t, want, f.Desktop("bob").Pending().Kind, after)
	}
}

func TestAWrongGuessCanOnlyLowerTheShare(t *testing.T) {
	f := cameAhead(t, Version6)
	require.NoError(t, f.at(0, RequestMove{Name: "bob", ID: "m", To: "b"}))
	m := *f.Desktop("bob").Pending()
	require.Equal(t, Correction, m.Kind)
	m.Outcome, m.Ended = Arrived, noon.Add(time.Minute)
	require.Equal(t, Uncounted, m.Punctuality(time.Minute, noon))
	require.Equal(t, Late, m.Punctuality(time.Second, noon))
}

func TestADesktopThatLeavesAnOfficeUnusedRetreats(t *testing.T) {
	f := cameAhead(t, Version6)
	f.do(MoveAhead{Name: "bob", Epoch: 2, ID: "h", To: "b"})
	require.Equal(t, Retreat, f.Desktop("bob").Pending().Kind)
	f.do(connects("bob", 2, "a", time.Hour))
	require.Equal(t, Cancelled, f.Desktop("bob").Move("h").Outcome)
}

func TestAnOlderLedgerKeepsNothingThatItsOlderNodesWouldDrop(t *testing.T) {
	f := cameAhead(t, GuardedSince)
	f.do(RequestMove{Name: "bob", ID: "m", To: "b", Gap: time.Minute, Waited: time.Minute})
	d := f.Desktop("bob")
	require.Zero(t, d.Agenda)
	require.Zero(t, d.Commute.Days)
	require.Zero(t, d.Moves[1].Waited)
	require.False(t, d.Moves[0].Rebalance)
	require.Equal(t, []Kind{Asked, Asked}, []Kind{d.Moves[0].Kind, d.Moves[1].Kind})
}

func TestRoomLeavesOutTheLargestNodeAndThoseThatAreDown(t *testing.T) {
	f := busyFixture(t)
	free, total := f.RoomAfter(specOf("bob"))
	require.Equal(t, []int64{4, 6}, []int64{free, total})
	f.judge("a/4", Gone)
	free, total = f.RoomAfter(specOf("bob"))
	require.Equal(t, []int64{2, 4}, []int64{free, total})
}

func TestBookingsAreMadeTogetherOrNotAtAllAndEndWithTheirUser(t *testing.T) {
	f := goingAhead(t)
	f.do(SetPin{Name: "ann", Pinned: true})
	token := f.issue(0)
	var dates []travel.Booking
	for day := range travel.MostBookings + 1 {
		dates = append(dates, travel.BookingOf("b", noon.AddDate(0, 0, day), noon.AddDate(0, 0, day+1)))
		dates[day].Given = travel.Millis(noon.UnixMilli())
	}
	require.ErrorIs(t, f.at(0, Book{Name: "ann", Made: dates, Token: token}), travel.ErrTooManyBookings)
	require.Empty(t, f.Desktop("ann").Bookings)
	for range bookingBurst {
		require.NoError(t, f.at(0, Book{Name: "ann", Made: dates[1:], Token: token}))
	}
	require.ErrorAs(t, f.at(0, Book{Name: "ann", Made: dates[1:], Token: token}), new(*LimitError))
	require.NoError(t, f.at(0, Book{Name: "ann", Made: dates[:1], Cancelled: dates[2:]}))
	require.Equal(t, dates[:2], f.Desktop("ann").Bookings)

	f.do(connects("ann", 1, "a", 0))
	f.do(SetUser{Name: "ann", User: "bob"})
	require.ErrorIs(t, f.at(0, Book{Name: "ann", Made: dates[:1], Token: token}), ErrStranger)
	require.Empty(t, f.Desktop("ann").Bookings)
	require.Empty(t, f.Desktop("ann").Uses)
}

func TestBookingsStayWithAPersonAndNotWithTheirName(t *testing.T) {
	for generation, kept := range map[uint64]bool{1: true, PerPerson: false} {
		f := goingAhead(t)
		f.issue(0)
		require.NoError(t, f.at(0, Book{Name: "ann", Made: []travel.Booking{travel.BookingOf("b", noon, noon.AddDate(0, 0, 1))}}))
		f.do(connects("ann", 1, "a", 0))
		f.do(SetUser{Name: "ann", User: f.Desktop("ann").User, Generation: generation})
		d := f.Desktop("ann")
		require.Equal(t, [2]bool{kept, kept}, [2]bool{len(d.Bookings) > 0, len(d.Uses) > 0})
	}
}

func TestTheTripsOfOneUserPredictNothingOfTheNext(t *testing.T) {
	f := goingAhead(t)
	for _, user := range []string{"ann", "bob"} {
		require.NoError(t, f.at(0, SetUser{Name: "ann", User: user}))
	}
	d := *f.Desktop("ann")
	d.Trips = []travel.Trip{{From: "a", To: "b", Asked: noon.Add(-9 * time.Hour)}}
	d.Moves = []Move{
		{From: "b", To: "a", Outcome: Arrived, Requested: noon.Add(-time.Hour)},
		{From: "a", To: "c", Outcome: Arrived, Requested: noon.Add(time.Hour)},
	}
	trips := d.Travels().Trips
	require.Len(t, trips, 1)
	require.EqualValues(t, "c", trips[0].To)
}
