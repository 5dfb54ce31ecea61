package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

var dawn = time.Date(2027, 1, 5, 6, 0, 0, 0, time.UTC)

// arrival returns a move to town that queued for the link of a site for all but a minute.
func arrival(name string, took time.Duration, queuedAt string) *apiv1.Move {
	m := &apiv1.Move{
		Id: "m", Desktop: name, From: "hills", To: "town", State: apiv1.MoveState_MOVE_STATE_ARRIVED, Punctuality: apiv1.Punctuality_PUNCTUALITY_ON_TIME,
		Requested: timestamppb.New(dawn), Ended: timestamppb.New(dawn.Add(took)), Took: durationpb.New(took),
		TimeSpent: &apiv1.TimeSpent{Queued: durationpb.New(took - time.Minute), Sending: durationpb.New(time.Minute), QueuedAt: queuedAt},
	}
	if took > 15*time.Minute {
		m.Punctuality = apiv1.Punctuality_PUNCTUALITY_LATE
	}
	return m
}

func TestAReportBlamesTheLinkThatLateMovesQueuedFor(t *testing.T) {
	var moves []*apiv1.Move
	for i := range 20 {
		moves = append(moves, arrival(fmt.Sprint("d", i+1), time.Duration(i+1)*time.Minute, "town"))
	}
	moves[19].TimeSpent = &apiv1.TimeSpent{Queued: durationpb.New(time.Minute), Held: durationpb.New(19 * time.Minute), QueuedAt: "town", HeldBy: "a pause"}
	moves = append(moves, &apiv1.Move{Desktop: "waiting", From: "hills", To: "town", Requested: timestamppb.New(dawn)})
	r := Report(moves, map[string][]*apiv1.Traffic{"hills": nil, "town": nil}, dawn.Add(time.Hour))

	total := r.GetTotal()
	require.Equal(t, 75.0, total.GetOnTimePercent())
	require.EqualValues(t, 1, total.GetUncounted())
	require.Equal(t, []time.Duration{10 * time.Minute, 19 * time.Minute, 20 * time.Minute},
		[]time.Duration{total.GetWait().GetMedian().AsDuration(), total.GetWait().GetP95().AsDuration(), total.GetWait().GetMax().AsDuration()})
	require.Equal(t, "a pause", total.GetTimeSpent().GetHeldBy())
	require.Len(t, r.GetSlowest(), slowestShown)
	require.Equal(t, "d20", r.GetSlowest()[0].GetDesktop())
	var links []string
	for _, l := range r.GetLinks() {
		links = append(links, fmt.Sprint(l.GetSite(), " ", l.GetDirection(), " ", l.GetMoves().GetLate(), " ", l.GetMadeLate()))
	}
	require.Equal(t, []string{"hills in 0 0", "hills out 5 0", "town in 5 4", "town out 0 0"}, links)
}

func TestAMoveThatBothEndsTellOfCountsOnce(t *testing.T) {
	ended := arrival("d", time.Minute, "")
	inFlight := func(requested time.Time) *apiv1.Move {
		return &apiv1.Move{Id: "m", Desktop: "d", From: "hills", To: "town", Requested: timestamppb.New(requested)}
	}
	require.Equal(t, []*apiv1.Move{ended}, Distinct([]*apiv1.Move{inFlight(dawn), ended}))
	require.Len(t, Distinct([]*apiv1.Move{inFlight(dawn.Add(time.Hour)), ended}), 2, "a later move with the same ID")
}

func TestSeriesHoldEveryMoveAndByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		minutes := rapid.IntRange(-10_000, 5) // some clocks are ahead
		var moves []*apiv1.Move
		var traffic []*apiv1.Traffic
		for _, minute := range rapid.SliceOf(minutes).Draw(t, "minutes") {
			m := arrival("d", time.Minute, "")
			m.Requested = timestamppb.New(dawn.Add(time.Duration(minute) * time.Minute))
			moves = append(moves, m)
			traffic = append(traffic, &apiv1.Traffic{Start: m.GetRequested(), Length: durationpb.New(time.Minute), In: &apiv1.LinkUse{MoveBytes: 1e9}})
		}
		r := Report(moves, map[string][]*apiv1.Traffic{"town": traffic}, dawn)
		require.LessOrEqual(t, len(r.GetOnTimeSeries()), mostSteps+1)
		var counted, bytes float64
		for i, n := range r.GetOnTimeSeries() {
			counted, bytes = counted+float64(n), bytes+float64(r.GetLinks()[0].GetMoveSeries()[i])*r.GetStep().AsDuration().Seconds()
		}
		require.EqualValues(t, len(moves), counted)
		require.InDelta(t, len(moves), bytes/1e9, 0.01)
	})
}

// minute returns a period of traffic, alike in both directions.
func minute(n int, capacity uint64, full time.Duration) *apiv1.Traffic {
	use := &apiv1.LinkUse{Capacity: capacity, Full: durationpb.New(full)}
	return &apiv1.Traffic{Start: timestamppb.New(dawn.Add(time.Duration(n) * time.Minute)), Length: durationpb.New(time.Minute), In: use, Out: use}
}

func TestAReportBlamesTheLinkThatLimitedAMove(t *testing.T) {
	const short, long = 2 * time.Second, 50 * time.Second
	for name, c := range map[string]struct {
		queued, sending time.Duration
		hills, town     *apiv1.Traffic
		want            map[end]uint32
	}{
		"it sent on a full link":          {short, long, minute(0, 100, 0), minute(0, 2, long), map[end]uint32{{"town", In}: 1}},
		"it queued at the end with room":  {long, short, minute(0, 100, 0), minute(0, 2, long), map[end]uint32{{"town", In}: 1}},
		"it sent on two full links":       {short, long, minute(0, 2, long), minute(0, 100, long), map[end]uint32{{"hills", Out}: 1}},
		"it queued for one of two":        {long, short, minute(0, 100, long), minute(0, 2, long), map[end]uint32{{"hills", Out}: 1}},
		"links were full at another time": {short, long, minute(-1, 100, long), minute(1, 2, long), map[end]uint32{}},
	} {
		m := arrival("d", c.queued+c.sending, "hills")
		m.Punctuality, m.TimeSpent.Queued, m.TimeSpent.Sending = apiv1.Punctuality_PUNCTUALITY_LATE, durationpb.New(c.queued), durationpb.New(c.sending)
		require.Equal(t, c.want, blame([]*apiv1.Move{m}, map[string][]*apiv1.Traffic{"hills": {c.hills}, "town": {c.town}}), name)
	}
}

func TestAReportDoesNotBlameALinkThatHadRoomForMoves(t *testing.T) {
	use := func(capacity uint64, full time.Duration, moves, ahead uint64) []*apiv1.Traffic {
		period := minute(0, capacity, full)
		period.In.MoveBytes, period.In.CopyAheadBytes = moves, ahead
		return []*apiv1.Traffic{period}
	}
	thin := map[end]uint32{{"town", In}: 1}
	for name, c := range map[string]struct {
		hills, town []*apiv1.Traffic
		want        map[end]uint32
	}{
		"copying ahead filled the wide one": {use(30, 55*time.Second, 40, 160), use(8, 42*time.Second, 40, 0), thin},
		"other moves filled it briefly":     {use(30, 15*time.Second, 90, 0), use(8, 42*time.Second, 40, 0), thin},
		"neither was full":                  {use(30, 0, 1, 0), use(8, 0, 1, 0), map[end]uint32{}},
	} {
		m := arrival("d", 20*time.Second, "hills")
		m.Punctuality, m.TimeSpent.Queued, m.TimeSpent.Sending = apiv1.Punctuality_PUNCTUALITY_LATE, durationpb.New(15*time.Second), durationpb.New(5*time.Second)
		require.Equal(t, c.want, blame([]*apiv1.Move{m}, map[string][]*apiv1.Traffic{"hills": c.hills, "town": c.town}), name)
	}
}

func TestALinkIsBlamedOnlyForRefusalsThatItCaused(t *testing.T) {
	for reason, want := range map[string]uint32{"site town is being drained": 0, "it cannot converge": 1, "it does not converge": 1} {
		m := arrival("d", 2*time.Minute+time.Second, "town")
		m.State, m.Reason, m.Punctuality = apiv1.MoveState_MOVE_STATE_REFUSED, reason, apiv1.Punctuality_PUNCTUALITY_LATE
		r := Report([]*apiv1.Move{m}, map[string][]*apiv1.Traffic{"town": {minute(0, 2, time.Minute), minute(1, 2, time.Minute)}}, dawn.Add(time.Hour))
		AddNeeds(r, []*apiv1.Move{m}, 15*time.Minute)
		require.Equal(t, want, r.GetLinks()[0].GetMadeLate(), reason)
		require.Zero(t, r.GetLinks()[0].GetNeededCapacity(), "what it sent says nothing of what it needed")
	}
}

func TestAReportGivesTheCapacityThatALinkHadAndNeeded(t *testing.T) {
	const due = 1000 * time.Second
	var moves []*apiv1.Move
	for _, after := range []time.Duration{time.Hour, 0, due, due} { // the last two need most: 6 MB in 1000 s
		m := arrival("d", 20*time.Minute, "town")
		m.Requested, m.BytesSent = timestamppb.New(dawn.Add(after)), 3e6
		moves = append(moves, m)
	}
	links := func() []*apiv1.LinkReport {
		r := Report(moves, map[string][]*apiv1.Traffic{"town": {minute(0, 2, time.Minute), minute(1, 41, 10*time.Second), minute(2, 41, 0)}}, dawn.Add(2*time.Hour))
		AddNeeds(r, moves, due)
		return r.GetLinks()
	}
	require.EqualValues(t, 2, links()[0].GetUse().GetCapacity(), "its rate was raised late")
	require.EqualValues(t, 6000, links()[0].GetNeededCapacity())
	require.Zero(t, links()[1].GetNeededCapacity())
	moves[0].Ended = nil
	require.Zero(t, links()[0].GetNeededCapacity(), "a move has more to send")
}

func TestARouteIsSlowIfManyMovesWereLateWithRoomOnItsLinks(t *testing.T) {
	routes := func(late int, full, held time.Duration) (found []string) {
		moves := []*apiv1.Move{arrival("prompt", time.Minute, "")}
		for range late {
			m := arrival("d", 20*time.Minute, "town")
			m.TimeSpent.Held = durationpb.New(held)
			moves = append(moves, m)
		}
		var periods []*apiv1.Traffic
		for n := range 20 {
			periods = append(periods, minute(n, 100, full))
		}
		for _, r := range SlowRoutes(moves, map[string][]*apiv1.Traffic{"hills": periods, "town": periods}) {
			found = append(found, fmt.Sprint(r.GetSite(), " ", r.GetOtherSite(), " ", r.GetLate(), " of ", r.GetMoves(), " ", r.GetWait().AsDuration()))
		}
		return found
	}
	require.Equal(t, []string{"hills town 10 of 11 20m0s"}, routes(fewestSlow, 0, 0))
	require.Empty(t, routes(fewestSlow-1, 0, 0))
	require.Empty(t, routes(fewestSlow, time.Minute, 0), "a link was full")
	require.Empty(t, routes(fewestSlow, 0, time.Hour), "they were held")
}
