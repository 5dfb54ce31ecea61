// Package rush sums up moves and uplinks' traffic for an operator. It reads no clock and calls no node.
package rush

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

const (
	slowestShown = 10

	// mostSteps bounds the length of a series.
	mostSteps = 100
)

// The two directions of an uplink.
const (
	In  = "in"
	Out = "out"
)

// Report sums up moves, and the traffic of each site that is to have its links in the report. The series end at until.
func Report(moves []*apiv1.Move, traffic map[string][]*apiv1.Traffic, until time.Time) *apiv1.ReportRushResponse {
	axis := newAxis(moves, traffic, until)
	report := &apiv1.ReportRushResponse{
		Total: figures(moves), SeriesStart: timestamppb.New(axis.start), Step: durationpb.New(axis.step),
		OnTimeSeries: make([]uint32, axis.steps), LateSeries: make([]uint32, axis.steps),
	}
	to, from := map[string][]*apiv1.Move{}, map[string][]*apiv1.Move{}
	for _, m := range moves {
		if m.GetFrom() != m.GetTo() {
			to[m.GetTo()], from[m.GetFrom()] = append(to[m.GetTo()], m), append(from[m.GetFrom()], m)
		}
		switch step := axis.place(m.GetRequested().AsTime()); m.GetPunctuality() {
		case apiv1.Punctuality_PUNCTUALITY_ON_TIME:
			report.OnTimeSeries[step]++
		case apiv1.Punctuality_PUNCTUALITY_LATE:
			report.LateSeries[step]++
		default:
			continue
		}
		if m.GetKind() != apiv1.MoveKind_MOVE_KIND_FOUND {
			report.Slowest = append(report.Slowest, m)
		}
	}
	slices.SortFunc(report.Slowest, Slower)
	report.Slowest = report.Slowest[:min(len(report.Slowest), slowestShown)]
	madeLate := blame(moves, traffic)
	for _, site := range slices.Sorted(maps.Keys(traffic)) {
		in := link(site, In, to[site], traffic[site], (*apiv1.Traffic).GetIn, axis)
		out := link(site, Out, from[site], traffic[site], (*apiv1.Traffic).GetOut, axis)
		in.MadeLate, out.MadeLate = madeLate[end{site, In}], madeLate[end{site, Out}]
		report.Links = append(report.Links, in, out)
	}
	return report
}

// Slower orders moves by what they took, the longest first.
func Slower(a, b *apiv1.Move) int {
	return cmp.Or(cmp.Compare(b.GetTook().AsDuration(), a.GetTook().AsDuration()), Later(a, b))
}

// Later orders moves by their requests, the latest first.
func Later(a, b *apiv1.Move) int {
	return cmp.Or(b.GetRequested().AsTime().Compare(a.GetRequested().AsTime()), cmp.Compare(a.GetDesktop(), b.GetDesktop()))
}

// Distinct drops each move in flight that has also been told of as ended. A source learns of an arrival after its destination.
func Distinct(moves []*apiv1.Move) []*apiv1.Move {
	key := func(m *apiv1.Move) [4]string { return [4]string{m.GetDesktop(), m.GetId(), m.GetFrom(), m.GetTo()} }
	ended := map[[4]string]time.Time{}
	for _, m := range moves {
		if at := m.GetEnded().AsTime(); m.GetEnded() != nil && at.After(ended[key(m)]) {
			ended[key(m)] = at
		}
	}
	return slices.DeleteFunc(moves, func(m *apiv1.Move) bool {
		return m.GetEnded() == nil && !ended[key(m)].Before(m.GetRequested().AsTime())
	})
}

func link(site, direction string, moves []*apiv1.Move, traffic []*apiv1.Traffic, side func(*apiv1.Traffic) *apiv1.LinkUse, axis axis) *apiv1.LinkReport {
	l := &apiv1.LinkReport{
		Site: site, Direction: direction, Moves: figures(moves), Use: new(apiv1.LinkUse),
		MoveSeries: make([]uint64, axis.steps), CopyAheadSeries: make([]uint64, axis.steps), UserSeries: make([]uint64, axis.steps),
	}
	var full time.Duration
	for _, t := range traffic {
		use, sum, step := side(t), l.GetUse(), axis.place(t.GetStart().AsTime())
		sum.MoveBytes += use.GetMoveBytes()
		sum.CopyAheadBytes += use.GetCopyAheadBytes()
		sum.UserBytes += use.GetUserBytes()
		sum.Capacity, sum.LongestQueue = use.GetCapacity(), max(sum.GetLongestQueue(), use.GetLongestQueue())
		full += use.GetFull().AsDuration()
		l.MoveSeries[step] += axis.rate(use.GetMoveBytes())
		l.CopyAheadSeries[step] += axis.rate(use.GetCopyAheadBytes())
		l.UserSeries[step] += axis.rate(use.GetUserBytes())
	}
	l.Use.Full, l.Use.Capacity = durationpb.New(full), cmp.Or(capacityWhileFull(traffic, side, full), l.GetUse().GetCapacity())
	return l
}

// An axis cuts time into equal steps.
type axis struct {
	start time.Time
	step  time.Duration
	steps int
}

// newAxis covers all the moves and the traffic. Each step is a whole number of the traffic's periods, so that none falls in two.
func newAxis(moves []*apiv1.Move, traffic map[string][]*apiv1.Traffic, until time.Time) axis {
	first, period := until, time.Second
	include := func(t *timestamppb.Timestamp) {
		if t.AsTime().Before(first) {
			first = t.AsTime()
		}
	}
	for _, m := range moves {
		include(m.GetRequested())
	}
	for _, periods := range traffic {
		for _, t := range periods {
			include(t.GetStart())
			period = max(period, t.GetLength().AsDuration())
		}
	}
	a := axis{step: period * (until.Sub(first)/period/(mostSteps-1) + 1)}
	a.start = first.Truncate(a.step)
	a.steps = int(until.Sub(a.start)/a.step) + 1
	return a
}

// place puts a time from a clock that is ahead in the last step.
func (a axis) place(t time.Time) int { return min(int(t.Sub(a.start)/a.step), a.steps-1) }

func (a axis) rate(bytes uint64) uint64 { return uint64(float64(bytes) / a.step.Seconds()) }
