package forecast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/rush"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// describe gives a result the form of the report that is expected of the same time.
func (p plan) describe(result day.Result, measured *apiv1.MeasureRushResponse) *apiv1.ForecastRushResponse {
	c, answer, drag := p.cluster, new(apiv1.ForecastRushResponse), newDrag(measured.GetSlowRoutes())
	var moves, named []*apiv1.Move // the second are of desktops that exist
	in, out := map[cluster.Site]*demand{}, map[cluster.Site]*demand{}
	for site := range c.Sites {
		in[site], out[site] = new(demand), new(demand)
	}
	for i, g := range p.groups {
		answer.LargestGroup = max(answer.GetLargestGroup(), uint32(len(g)))
		for _, member := range g {
			if !member.measured && !member.added {
				answer.Unmeasured++
			}
			began := c.Now
			for n, leg := range g.typical().Legs {
				m := p.describeMove(member, n, leg.Asked, result.Outcomes[i][n], len(g))
				drag.delay(m)
				if moves = append(moves, m); !member.added {
					named = append(named, m)
				}
				in[member.Legs[n].To].add(member.due[n], began, leg.Asked.Add(c.Due))
				out[member.from(n)].add(member.due[n], began, leg.Asked.Add(c.Due))
				began = leg.Asked
			}
		}
	}
	drag.queue(moves, measured.GetSites(), c.Due)
	answer.Late = slices.DeleteFunc(named, func(m *apiv1.Move) bool { return m.GetPunctuality() != apiv1.Punctuality_PUNCTUALITY_LATE })
	slices.SortFunc(answer.Late, rush.Slower)
	report := rush.Report(moves, p.traffic(result, moves), c.Until)
	report.Since, report.Until, report.DueWithin, report.Slowest = timestamppb.New(c.Now), timestamppb.New(c.Until), durationpb.New(c.Due), nil
	answer.Expected = report
	for i, site := range slices.Sorted(maps.Keys(c.Sites)) {
		to, from, uplink := report.GetLinks()[2*i].GetMoves(), report.GetLinks()[2*i+1].GetMoves(), c.Sites[site].Uplink
		inMbit, outMbit := float64(uplink.Inwards().Rate)/policy.Mbit, float64(uplink.Rate)/policy.Mbit
		s := &apiv1.SiteForecast{
			Site: string(site), Mbit: min(inMbit, outMbit), InMbit: inMbit, OutMbit: outMbit,
			Late: to.GetLate() + from.GetLate(), Moves: to.GetOnTime() + from.GetOnTime() + to.GetLate() + from.GetLate(),
			In: in[site].describe(uplink.Inwards()), Out: out[site].describe(uplink), LateWithRoom: drag.bySite[string(site)],
		}
		if s.GetMoves() > 0 {
			s.OnTimePercent = new(100 * float64(s.GetMoves()-s.GetLate()) / float64(s.GetMoves()))
		}
		answer.Sites = append(answer.Sites, s)
	}
	slices.SortStableFunc(answer.Sites, func(a, b *apiv1.SiteForecast) int { return cmp.Compare(b.GetLate(), a.GetLate()) })
	return answer
}

func (p plan) describeMove(c commuter, leg int, asked time.Time, o day.Outcome, sharing int) *apiv1.Move {
	m := &apiv1.Move{
		Desktop: c.name, User: c.user, From: string(c.from(leg)), To: string(c.Legs[leg].To), State: apiv1.MoveState_MOVE_STATE_WAITING,
		Requested: timestamppb.New(asked), Took: durationpb.New(o.Took), BytesSent: uint64(o.Sent) / uint64(sharing), Punctuality: apiv1.Punctuality_PUNCTUALITY_LATE,
	}
	if o.Arrived {
		m.State, m.Ended = apiv1.MoveState_MOVE_STATE_ARRIVED, timestamppb.New(asked.Add(o.Took))
	}
	if p.onTime(o) {
		m.Punctuality = apiv1.Punctuality_PUNCTUALITY_ON_TIME
	}
	return m
}

// traffic parts what each link carried into moves and copying ahead. A move's bytes count in the period of its end, as far as they fit.
func (p plan) traffic(result day.Result, moves []*apiv1.Move) map[string][]*apiv1.Traffic {
	traffic := map[string][]*apiv1.Traffic{}
	for site, periods := range result.Traffic {
		link := p.cluster.Sites[site].Uplink
		for i, t := range periods {
			traffic[string(site)] = append(traffic[string(site)], &apiv1.Traffic{
				Start: timestamppb.New(p.cluster.Now.Add(time.Duration(i) * result.Period)), Length: durationpb.New(result.Period),
				In:  &apiv1.LinkUse{CopyAheadBytes: uint64(t.In), Capacity: uint64(link.Inwards().Goodput())},
				Out: &apiv1.LinkUse{CopyAheadBytes: uint64(t.Out), Capacity: uint64(link.Goodput())},
			})
		}
	}
	for _, m := range moves {
		end := int(m.GetRequested().AsTime().Add(m.GetTook().AsDuration()).Sub(p.cluster.Now) / result.Period)
		claim(traffic[m.GetFrom()], end, m.GetBytesSent(), (*apiv1.Traffic).GetOut)
		claim(traffic[m.GetTo()], end, m.GetBytesSent(), (*apiv1.Traffic).GetIn)
	}
	return traffic
}

// claim counts bytes as a move's, from a period backwards.
func claim(periods []*apiv1.Traffic, last int, bytes uint64, side func(*apiv1.Traffic) *apiv1.LinkUse) {
	for i := min(last, len(periods)-1); i >= 0 && bytes > 0; i-- {
		use := side(periods[i])
		taken := min(bytes, use.GetCopyAheadBytes())
		use.MoveBytes, use.CopyAheadBytes, bytes = use.GetMoveBytes()+taken, use.GetCopyAheadBytes()-taken, bytes-taken
	}
}

// A demand is what one direction of a link has to carry.
type demand struct {
	bytes float64
	spans [][2]time.Time // for each trip, from the start of the stay before it until it is due
}

func (d *demand) add(bytes float64, began, due time.Time) {
	d.bytes, d.spans = d.bytes+bytes, append(d.spans, [2]time.Time{began, due})
}

// describe counts as room only the time in which some stay is under way.
func (d *demand) describe(uplink policy.Uplink) *apiv1.LinkDemand {
	if len(d.spans) == 0 {
		return nil
	}
	slices.SortFunc(d.spans, func(a, b [2]time.Time) int { return a[0].Compare(b[0]) })
	var open time.Duration
	end := d.spans[0][0]
	for _, span := range d.spans {
		if span[1].After(end) {
			open, end = open+min(span[1].Sub(end), span[1].Sub(span[0])), span[1]
		}
	}
	return &apiv1.LinkDemand{DueBytes: uint64(d.bytes), By: timestamppb.New(end), RoomBytes: uint64(float64(uplink.Goodput()) * open.Seconds())}
}
