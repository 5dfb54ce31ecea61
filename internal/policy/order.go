package policy

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A standing is a flow's part of the order. Useful copies ahead go between pressing and late, and spare ones last.
type standing uint8

const (
	cuttingOver standing = iota
	serving              // a user
	starved              // a move that has waited so long that nothing may pass it
	tight                // a move that is on time only if it goes now
	timely               // a move that can still be on time
	pressing             // a move that cannot, but whose waiting costs more than its sending
	late
)

// A rank orders the flows that someone waits for.
type rank struct {
	standing standing
	within   float64
}

func compareRanks(a, b *entry) int {
	if a.rank.standing != b.rank.standing {
		return cmp.Compare(a.rank.standing, b.rank.standing)
	}
	return cmp.Or(cmp.Compare(a.rank.within, b.rank.within), cmp.Compare(a.Flow.Number, b.Flow.Number))
}

// rankWaiting puts the flows that someone waits for in order, and returns how many come before copying ahead.
//
// The shortest move goes first, among those that can still be on time behind the shorter ones. One that cannot is
// late whatever it gets, so it leaves the link to copies that keep others on time. Among late moves, each waits in proportion to its size.
func (s *Schedule) rankWaiting(now clock.Time, uplink Uplink, total int64) int {
	room := total
	for _, e := range s.waiting {
		switch e.rank = (rank{timely, float64(e.Bytes)}); e.Class {
		case CutoverClass:
			e.rank.standing = cuttingOver
		case UserClass:
			e.rank.standing, room = serving, max(room-e.use(), total/2)
		}
	}
	room = int64(float64(room) * kShare)
	s.byDue = s.byDue[:0]
	for _, e := range s.waiting {
		if e.Class != MoveClass {
			continue
		}
		if e.slack = uplink.OnTime - e.Waited - now.Sub(e.heard); OnLink(e.Bytes, room) <= e.slack-time.Duration(kTail*1e9) {
			s.byDue = append(s.byDue, e)
		} else {
			e.rankLate(uplink, total)
		}
	}
	slices.SortFunc(s.byDue, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.slack, b.slack), cmp.Compare(a.Flow.Number, b.Flow.Number))
	})
	var kept largest
	var before int64
	for _, e := range s.byDue {
		heap.Push(&kept, e)
		if before += e.Bytes; kMH > 0 && OnLink(before, room) > e.slack-time.Duration(kTail*1e9) {
			e := heap.Pop(&kept).(*entry)
			e.rankLate(uplink, total)
			before -= e.Bytes
		}
	}
	for _, e := range s.byDue {
		if e.rank.standing == timely && e.Bytes <= carried(total, uplink.Scale.Clock(DayTime(kCap*float64(Minute)))) {
			e.rank.within *= max(math.Pow((e.slack.Seconds()-kTail)/uplink.OnTime.Seconds(), kKS), 1/kK)
		}
	}
	slices.SortFunc(s.waiting, compareRanks)
	first, _ := slices.BinarySearchFunc(s.waiting, late, func(e *entry, at standing) int { return cmp.Compare(e.rank.standing, at) })
	return first
}

// compareAhead puts the most expected use for a byte first, and spare copies last.
func compareAhead(a, b *entry) int {
	if a.Spare != b.Spare {
		if a.Spare {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(b.Worth, a.Worth), cmp.Compare(a.Flow.Number, b.Flow.Number))
}

func (e *entry) rankLate(uplink Uplink, total int64) {
	waited := uplink.OnTime - e.slack
	e.rank = rank{late, float64(e.Bytes) / (1 + kLateAge*waited.Seconds())}
	switch {
	case waited > uplink.Scale.Clock(DayTime(2*kOverdue)*Minute):
		e.rank.standing = starved
	case waited > uplink.Scale.Clock(DayTime(kOverdue)*Minute), e.Bytes <= carried(e.Screen, uplink.Scale.Clock(DayTime(kScreen)*Minute)), e.Bytes <= carried(total, lookahead):
		e.rank.standing = pressing
	}
}

// largest is a heap of moves.
type largest []*entry

func (h largest) Len() int           { return len(h) }
func (h largest) Less(i, j int) bool { return h[i].Bytes > h[j].Bytes }
func (h largest) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *largest) Push(x any)        { *h = append(*h, x.(*entry)) }

func (h *largest) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
