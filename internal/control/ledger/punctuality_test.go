package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhichMovesCountAsOnTime(t *testing.T) {
	const due = time.Minute
	asked := time.Unix(1000, 0)
	for outcome, want := range map[Outcome][2]Punctuality{ // when it is due, and just after
		Pending: {Uncounted, Late}, Arrived: {OnTime, Late}, Refused: {Late, Late}, Failed: {Late, Late},
		Cancelled: {Uncounted, Late}, Superseded: {Uncounted, Late}, Skipped: {Uncounted, Uncounted},
	} {
		for i, took := range []time.Duration{due, due + 1} {
			m := Move{From: "a", To: "b", Outcome: outcome, Requested: asked, Ended: asked.Add(took)}
			require.Equal(t, want[i], m.Punctuality(due, m.Ended), "%v after %v", outcome, took)
			inside, drained := m, m
			inside.To, drained.Drain = "a", 1
			require.Equal(t, Uncounted, inside.Punctuality(due, m.Ended))
			require.Equal(t, Uncounted, drained.Punctuality(due, m.Ended))
		}
	}
}

func TestAnEndedMoveIsReadBackFromTheHistory(t *testing.T) {
	spent := Timeline{Queued: time.Second, Held: time.Minute, QueuedAt: "b", HeldBy: "a pause"}
	for version, want := range map[int]Timeline{firstVersion: {}, timelinesSince: spent} {
		f := newFixture(t, 3)
		f.Version = version
		f.create("to")
		f.do(RequestMove{Name: "to", ID: "m", To: "b", ToNode: "b/2"})
		f.do(EndMove{Name: "to", ID: "m", Outcome: Refused, Reason: "from c to d: full", Report: Report{BytesSent: 7, Time: spent}})
		moves := slices.Collect(f.Events.Moves)
		require.Len(t, moves, 1)
		require.Equal(t, MoveRecord{Desktop: "to", Move: *f.Desktop("to").Move("m")}, moves[0])
		require.Equal(t, want, moves[0].Report.Time)
	}
}

func TestFiguresThatComeLateJoinTheirArrival(t *testing.T) {
	arrival := Event{Action: Arrived.Action(), Subject: "d", Move: "m", Detail: "from a to b: now on b/1"}
	history := Events{Others: []Event{arrival, arrival, {Action: ActionMeasured, Subject: "d", Move: "m", Freeze: time.Millisecond}}}
	moves := slices.Collect(history.Moves)
	require.Len(t, moves, 2)
	require.Equal(t, time.Millisecond, moves[0].Report.Freeze)
	require.Zero(t, moves[1].Report.Freeze, "an earlier move with the same ID")
}

func TestTrafficAddsUpByPeriodAndIsBounded(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = timelinesSince
	for minute := range int64(keptTraffic + 1) {
		for queue := range 2 {
			f.do(RecordTraffic{Traffic{Start: minute * 60_000, Length: time.Minute, In: Carried{Moves: 5, Queue: 3 - queue}}})
		}
	}
	require.Len(t, f.Traffic, keptTraffic)
	require.Equal(t, []Traffic{{Start: 120_000, Length: time.Minute, In: Carried{Moves: 10, Queue: 3}}}, f.TrafficBetween(time.Unix(150, 0), time.Unix(180, 0)))
}

func TestASupersededMovesFiguresOutliveACutoverThatOvertakesThem(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		f := newFixture(t, 3).upgraded()
		f.boot("ann", 1)
		f.do(RequestMove{Name: "ann", ID: "first", To: "b"})
		f.do(RequestMove{Name: "ann", ID: "second", To: "c"})
		figures := EndMove{Name: "ann", ID: "first", Outcome: Superseded, Report: Report{BytesSent: 7}}
		if d := f.Desktop("ann"); overtaken {
			require.NoError(t, f.as(d, Open{Name: "ann", Epoch: d.Epoch, MoveID: "second", To: "c/1"}))
		}
		require.True(t, f.Desktop("ann").Move("first").FiguresUnknown())
		require.NoError(t, f.as(f.Desktop("ann"), figures))
		require.EqualValues(t, 7, f.Desktop("ann").Move("first").Report.BytesSent)
		require.False(t, f.Desktop("ann").Move("first").FiguresUnknown())
	}
}
