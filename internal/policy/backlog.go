package policy

import (
	"math"
	"slices"
	"sort"
)

// A backlog is a schedule's copies ahead, of which a busy site has thousands waiting.
// It keeps its sums up to date as they come and go, so that a plan need not read them all.
type backlog struct {
	flows       queue
	awake       queue // those that are not parked
	usefulBytes int64

	// As for lanes, on a link of this rate. Those that are held are counted at their peers.
	total       int64
	able, ready int64
	sessionless int64 // the able flows that need no session. The others are counted at their ends
}

func (b *backlog) insert(e *entry) {
	if b.flows.insert(e); !e.parked {
		b.awake.insert(e)
	}
	b.count(e, 1)
}

func (b *backlog) remove(e *entry) {
	if b.flows.remove(e); !e.parked {
		b.awake.remove(e)
	}
	b.count(e, -1)
}

// park takes a flow out of plans' way, or puts it back.
func (b *backlog) park(e *entry, parked bool) {
	switch {
	case parked == e.parked:
	case parked:
		b.awake.remove(e)
	default:
		b.awake.insert(e)
	}
	e.parked = parked
}

// count adds a flow to the sums, or with a sign of -1 takes it out. Its demand must not change in between.
func (b *backlog) count(e *entry, sign int64) {
	if !e.Spare {
		b.usefulBytes += sign * e.Bytes
	}
	able, short := e.able(b.total), e.short(b.total)
	if able {
		b.able += sign
	}
	if able && e.Session {
		e.end.able, e.end.ableWeight = e.end.able+sign, e.end.ableWeight+sign*e.weight()
	} else if able {
		b.sessionless += sign
	}
	if short && able {
		b.ready += sign
	} else if short && e.Limit == 0 {
		e.peer.heldAhead += sign
	}
}

// judge makes the sums hold for a link of another rate.
func (b *backlog) judge(total int64) {
	if total == b.total {
		return
	}
	for _, e := range b.flows {
		b.count(e.entry, -1)
	}
	b.total = total
	for _, e := range b.flows {
		b.count(e.entry, 1)
	}
}

// worthAt returns the worth of the useful flow that is so many bytes back in the queue, or of the last if that is shorter.
func (b *backlog) worthAt(depth int64) (worth float64) {
	useful, _ := b.flows.split()
	for _, e := range slices.Backward(useful) {
		if worth, depth = e.Worth, depth-e.Bytes; depth < 0 {
			break
		}
	}
	return worth
}

// A queue is copies ahead in order: the most expected use for a byte first, and spare ones last.
// It is stored from its tail, since nearly all come and go near the head.
type queue []queued

// A queued flow has what orders it beside it, so that a search reads no entry.
type queued struct {
	merit, number uint64
	*entry
}

// usefulMerit is the least of a flow that is not spare. The other bits are its worth's, which is never negative.
const usefulMerit = 1 << 63

func queuedAs(e *entry) queued {
	q := queued{math.Float64bits(e.Worth) | usefulMerit, e.Flow.Number, e}
	if e.Spare {
		q.merit -= usefulMerit
	}
	return q
}

// at returns the flow that has so many before it.
func (q queue) at(place int) *entry { return q[len(q)-1-place].entry }

// after returns how many flows come after the given one.
func (q queue) after(k queued) int {
	return sort.Search(len(q), func(i int) bool { return q[i].merit > k.merit || q[i].merit == k.merit && q[i].number <= k.number })
}

func (q *queue) insert(e *entry) {
	k := queuedAs(e)
	*q = slices.Insert(*q, q.after(k), k)
}

func (q *queue) remove(e *entry) {
	k := queuedAs(e)
	i := q.after(k)
	i += slices.Index((*q)[i:], k)
	*q = slices.Delete(*q, i, i+1)
}

func (q queue) split() (useful, spare queue) {
	i := q.after(queued{merit: usefulMerit, number: math.MaxUint64})
	return q[i:], q[:i]
}
