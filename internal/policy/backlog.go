package policy

import (
	"slices"
	"sort"
)

// A backlog is a schedule's copies ahead, of which a busy site has thousands waiting.
// It keeps its sums up to date as they come and go, so that a plan need not read them all.
type backlog struct {
	flows       []*entry // in order
	usefulBytes int64

	// As for lanes, on a link of this rate. Those that are held are counted at their peers.
	total       int64
	able, ready int64
}

func (b *backlog) insert(e *entry) {
	i, _ := slices.BinarySearchFunc(b.flows, e, compareAhead)
	b.flows = slices.Insert(b.flows, i, e)
	b.count(e, 1)
}

func (b *backlog) remove(e *entry) {
	i, _ := slices.BinarySearchFunc(b.flows, e, compareAhead)
	i += slices.Index(b.flows[i:], e)
	b.flows = slices.Delete(b.flows, i, i+1)
	b.count(e, -1)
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
		b.count(e, -1)
	}
	b.total = total
	for _, e := range b.flows {
		b.count(e, 1)
	}
}

// useful returns the flows that are not spare.
func (b *backlog) useful() []*entry {
	return b.flows[:sort.Search(len(b.flows), func(i int) bool { return b.flows[i].Spare })]
}

// worthAt returns the worth of the useful flow that is so many bytes back in the queue, or of the last if that is shorter.
func (b *backlog) worthAt(depth int64) (worth float64) {
	for _, e := range b.useful() {
		if worth, depth = e.Worth, depth-e.Bytes; depth < 0 {
			break
		}
	}
	return worth
}
