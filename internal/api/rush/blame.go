package rush

import (
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// An end is one of the two links that a move crosses.
type end struct{ site, direction string }

// blame counts, for each link, the late moves that it limited.
func blame(moves []*apiv1.Move, traffic map[string][]*apiv1.Traffic) map[end]uint32 {
	madeLate := map[end]uint32{}
	for _, m := range moves {
		if m.GetPunctuality() != apiv1.Punctuality_PUNCTUALITY_LATE {
			continue
		}
		if e, ok := limiting(m, traffic); ok {
			madeLate[e]++
		}
	}
	return madeLate
}

// limiting returns the link that limited a move, unless the move was mostly held, or sent slowly on links that had room.
// Where it queued does not settle that, since a scheduler also holds back a flow that the other end has no room for.
func limiting(m *apiv1.Move, traffic map[string][]*apiv1.Traffic) (_ end, ok bool) {
	spent := m.GetTimeSpent()
	queued, sending := spent.GetQueued().AsDuration(), spent.GetSending().AsDuration()
	if queued+sending <= spent.GetHeld().AsDuration() {
		return end{}, false
	}
	in, out := end{m.GetTo(), In}, end{m.GetFrom(), Out}
	inFor, inCapacity := fullDuring(m, traffic[in.site], (*apiv1.Traffic).GetIn)
	outFor, outCapacity := fullDuring(m, traffic[out.site], (*apiv1.Traffic).GetOut)
	inFull, outFull := 2*inFor >= queued+sending, 2*outFor >= queued+sending
	switch {
	case inFull == outFull && queued > sending && spent.GetQueuedAt() == out.site:
		return out, true
	case inFull == outFull && queued > sending && spent.GetQueuedAt() == in.site:
		return in, true
	case outFull && (!inFull || outCapacity < inCapacity):
		return out, true
	}
	return in, inFull
}

// fullDuring returns for how long a link was full in the periods that a move touches, and its least capacity while it was.
func fullDuring(m *apiv1.Move, periods []*apiv1.Traffic, side func(*apiv1.Traffic) *apiv1.LinkUse) (full time.Duration, capacity uint64) {
	began := m.GetRequested().AsTime()
	ended := began.Add(m.GetTook().AsDuration())
	first := sort.Search(len(periods), func(i int) bool {
		return periods[i].GetStart().AsTime().Add(periods[i].GetLength().AsDuration()).After(began)
	})
	for _, t := range periods[first:] {
		if t.GetStart().AsTime().After(ended) {
			break
		}
		if use := side(t); use.GetFull().AsDuration() > 0 {
			if full += use.GetFull().AsDuration(); capacity == 0 || use.GetCapacity() < capacity {
				capacity = use.GetCapacity()
			}
		}
	}
	return full, capacity
}
