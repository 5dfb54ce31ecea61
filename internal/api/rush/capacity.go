package rush

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// capacityWhileFull returns the median of a link's capacity over the time for which it was full, or zero if it never was.
func capacityWhileFull(traffic []*apiv1.Traffic, side func(*apiv1.Traffic) *apiv1.LinkUse, full time.Duration) uint64 {
	var sum time.Duration
	for _, t := range slices.SortedFunc(slices.Values(traffic), func(a, b *apiv1.Traffic) int { return cmp.Compare(side(a).GetCapacity(), side(b).GetCapacity()) }) {
		if sum += side(t).GetFull().AsDuration(); sum > 0 && 2*sum >= full {
			return side(t).GetCapacity()
		}
	}
	return 0
}

// AddNeeds gives each link that made moves late the capacity that its moves needed, if each is due so long after its request.
func AddNeeds(report *apiv1.ReportRushResponse, moves []*apiv1.Move, due time.Duration) {
	for _, l := range report.GetLinks() {
		if l.GetMadeLate() == 0 {
			continue
		}
		l.NeededCapacity = leastRate(slices.DeleteFunc(slices.Clone(moves), func(m *apiv1.Move) bool {
			crosses := l.GetDirection() == In && m.GetTo() == l.GetSite() || l.GetDirection() == Out && m.GetFrom() == l.GetSite()
			return !crosses || m.GetPunctuality() == apiv1.Punctuality_PUNCTUALITY_UNSPECIFIED
		}), due)
	}
}

// leastRate returns the bytes a second that carry what the moves sent by their due times, or zero if one has more to send.
// All have equally long, so no order does better than that of their requests.
func leastRate(moves []*apiv1.Move, due time.Duration) uint64 {
	if slices.ContainsFunc(moves, func(m *apiv1.Move) bool { return m.GetEnded() == nil || outranLink(m) }) {
		return 0
	}
	slices.SortFunc(moves, func(a, b *apiv1.Move) int { return Later(b, a) })
	const fastest = 1 << 40
	return 1 + uint64(sort.Search(fastest, func(below int) bool {
		var free float64 // when the link has carried all so far, in seconds from the first request
		for _, m := range moves {
			asked := m.GetRequested().AsTime().Sub(moves[0].GetRequested().AsTime()).Seconds()
			if free = max(free, asked) + float64(m.GetBytesSent())/float64(below+1); free > asked+due.Seconds() {
				return false
			}
		}
		return true
	}))
}
