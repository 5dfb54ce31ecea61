package rush

import (
	"sort"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// An end is one of the two links that a move crosses.
type end struct{ site, direction string }

// blame counts, for each link, the late moves that it limited.
func blame(moves []*apiv1.Move, traffic map[string][]*apiv1.Traffic) map[end]uint32 {
	madeLate := map[end]uint32{}
	for _, m := range moves {
		if m.GetPunctuality() != apiv1.Punctuality_PUNCTUALITY_LATE || turnedDown(m) && !outranLink(m) {
			continue
		}
		if e, ok := limiting(m, traffic); ok {
			madeLate[e]++
		}
	}
	return madeLate
}

// turnedDown reports whether a move counts as late however soon it ended.
func turnedDown(m *apiv1.Move) bool {
	return m.GetState() == apiv1.MoveState_MOVE_STATE_REFUSED || m.GetState() == apiv1.MoveState_MOVE_STATE_FAILED
}

// outranLink reports whether a move was refused because its desktop changed faster than a link carries.
// The history keeps only the words of package policy, which says that such a move cannot, or does not, converge.
func outranLink(m *apiv1.Move) bool {
	return turnedDown(m) && strings.Contains(m.GetReason(), "not converge")
}

// mostlyHeld is also true of a move whose time is not known.
func mostlyHeld(m *apiv1.Move) bool {
	spent := m.GetTimeSpent()
	return spent.GetQueued().AsDuration()+spent.GetSending().AsDuration() <= spent.GetHeld().AsDuration()
}

// limiting returns the link that limited a move, unless the move was mostly held, or its links had room.
// Where it queued only breaks a tie, since a scheduler also holds back a flow that the other end has no room for.
func limiting(m *apiv1.Move, traffic map[string][]*apiv1.Traffic) (_ end, ok bool) {
	spent := m.GetTimeSpent()
	queued, sending := spent.GetQueued().AsDuration(), spent.GetSending().AsDuration()
	if mostlyHeld(m) {
		return end{}, false
	}
	in, out := end{m.GetTo(), In}, end{m.GetFrom(), Out}
	queue, inQueue := map[string]end{in.site: in, out.site: out}[spent.GetQueuedAt()]
	inQueue = inQueue && queued > sending
	inFor, inCapacity := fullIn(touched(m, traffic[in.site]), (*apiv1.Traffic).GetIn)
	outFor, outCapacity := fullIn(touched(m, traffic[out.site]), (*apiv1.Traffic).GetOut)
	switch {
	case 2*max(inFor, outFor) < queued+sending:
		var recorded time.Duration
		for _, t := range touched(m, traffic[queue.site]) {
			recorded += t.GetLength().AsDuration()
		}
		return queue, inQueue && 2*recorded < queued+sending // with little record of that link, the queue is all the evidence
	case 2*inFor > 3*outFor:
		return in, true
	case 2*outFor > 3*inFor:
		return out, true
	case inQueue:
		return queue, true
	case outCapacity < inCapacity:
		return out, true
	}
	return in, true
}

// touched returns the periods in which a move was under way.
func touched(m *apiv1.Move, periods []*apiv1.Traffic) []*apiv1.Traffic {
	began := m.GetRequested().AsTime()
	ended := began.Add(m.GetTook().AsDuration())
	periods = periods[sort.Search(len(periods), func(i int) bool {
		return periods[i].GetStart().AsTime().Add(periods[i].GetLength().AsDuration()).After(began)
	}):]
	return periods[:sort.Search(len(periods), func(i int) bool { return periods[i].GetStart().AsTime().After(ended) })]
}

// fullIn returns for how long moves and users filled a link, and its least capacity while it was full.
// Copying ahead gives way to moves, so its share of the time counts as room.
func fullIn(periods []*apiv1.Traffic, side func(*apiv1.Traffic) *apiv1.LinkUse) (full time.Duration, capacity uint64) {
	for _, t := range periods {
		if use := side(t); use.GetFull().AsDuration() > 0 {
			ahead := float64(use.GetCopyAheadBytes()) / float64(max(use.GetCopyAheadBytes()+use.GetMoveBytes()+use.GetUserBytes(), 1))
			if full += time.Duration((1 - ahead) * float64(use.GetFull().AsDuration())); capacity == 0 || use.GetCapacity() < capacity {
				capacity = use.GetCapacity()
			}
		}
	}
	return full, capacity
}
