package policy

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A standing is a flow's part of the order. Useful copies ahead go between pressing and late, and spare ones last.
type standing uint8

const (
	cuttingOver standing = iota
	serving              // a user
	starved              // the one move that has waited longest, if that is very long
	timely               // a move that can still be on time
	pressing             // a move that cannot, but whose waiting costs more than its sending
	unasked              // a move ahead, unless the link cannot afford it
	late
)

// A rank orders the flows that someone waits for. The lower goes first.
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
// Both of a flow's schedulers work from the same figures, so they seldom wait for each other.
func (s *Schedule) rankWaiting(now clock.Time, uplink Uplink, total int64) int {
	room, moves := total, s.scratch.moves[:0]
	roomy := !s.isCrowded(uplink, total) && !s.isQueued(uplink, total)
	for _, e := range s.waiting {
		switch e.Class {
		case CutoverClass:
			e.rank = rank{cuttingOver, float64(e.Bytes)}
		case UserClass:
			e.rank, room = rank{standing: serving}, max(room-e.use(), total/2)
		default:
			if e.waited, moves = e.Waited+now.Sub(e.heard), append(moves, e); e.Unasked {
				e.waited -= uplink.Scale.Clock(guessedJourney)
			}
			if e.slack, e.impatience = e.slackAt(uplink, total), 1; roomy {
				e.impatience = e.impatienceAt(uplink.Scale, total)
			}
		}
	}
	rate := int64(float64(room) * plannedShare)
	s.swamped = s.swamped && s.farBehind(uplink.Scale)
	rankMoves(s.affordable(moves, uplink, rate), uplink, rate)
	if len(moves) > 0 {
		s.outbid(moves, uplink.Scale, rate)
		patience := starvedAfter
		if s.swamped {
			patience = swampedPatience
		}
		if oldest := slices.MinFunc(moves, compareDue); oldest.rank.standing != timely && oldest.waited > uplink.Scale.Clock(patience) {
			oldest.rank.standing = starved
		}
	}
	for _, e := range moves {
		if e.Unasked {
			e.rank.standing = max(e.rank.standing, unasked)
		}
	}
	slices.SortFunc(s.waiting, compareRanks)
	s.scratch.moves = moves
	first, _ := slices.BinarySearchFunc(s.waiting, late, func(e *entry, at standing) int { return cmp.Compare(e.rank.standing, at) })
	return first
}

func (s *Schedule) farBehind(scale Scale) bool {
	moves := swampedMoves
	if s.swamped {
		moves = swampedAfter
	}
	return s.ahead.usefulBytes > carried(s.capacity.ceiling, scale.Clock(swampedCopies)) || s.movesBytes() > carried(s.capacity.ceiling, scale.Clock(moves))
}

func (s *Schedule) movesBytes() (bytes int64) {
	for _, e := range s.waiting {
		if e.Class == MoveClass {
			bytes += e.Bytes
		}
	}
	return bytes
}

func compareDue(a, b *entry) int {
	return cmp.Or(cmp.Compare(b.waited, a.waited), cmp.Compare(a.Flow.Number, b.Flow.Number))
}

// affordable ranks as late the moves that could be on time only at the cost of copies ahead that do more for each byte, and returns the others.
// Such a move makes several others late, and their users' screens then take more of the link.
func (s *Schedule) affordable(moves []*entry, uplink Uplink, rate int64) []*entry {
	if len(moves) == 0 {
		return moves
	}
	useful, _ := s.ahead.flows.split()
	before, kept := s.scratch.before[:0], s.scratch.kept[:0]
	before = append(before, 0)
	within := restOfRush
	if s.swamped {
		within = swampedRush
	}
	left := func(bytes int64) int64 { return rate - int64(float64(bytes)/uplink.Scale.Clock(within).Seconds()) }
	for _, e := range moves {
		if e.rank = e.lateRank(uplink, rate); OnLink(e.Bytes, rate) > e.slack {
			continue // even with all of the link
		}
		better := sort.Search(len(useful), func(i int) bool { return useful.at(i).Worth < worthUnit/float64(e.Bytes) })
		for last := len(before) - 1; last < better && left(before[last]) > 0; last++ { // beyond that, nothing is left either
			before = append(before, before[last]+useful.at(last).Bytes)
		}
		if OnLink(e.Bytes, left(before[min(better, len(before)-1)])) <= e.slack {
			kept = append(kept, e)
		}
	}
	s.scratch.before, s.scratch.kept = before, kept
	return kept
}

// outbid lets the late moves go first that have waited long, or are worth more for each byte than the copies ahead.
// So a backlog waits while the link serves users who are about to come, and drains as soon as it only serves tomorrow's.
func (s *Schedule) outbid(moves []*entry, scale Scale, rate int64) {
	var backlog int64
	for _, e := range moves {
		if e.rank.standing == late {
			backlog += e.Bytes
		}
	}
	if backlog == 0 {
		return
	}
	wait := waitOfATrip
	if s.swamped = s.swamped || s.farBehind(scale) && backlog > carried(s.capacity.ceiling, scale.Clock(swampedAfter)); s.swamped {
		wait = swampedWait
	}
	rival := s.ahead.worthAt(carried(rate, scale.Clock(rivalDepth)))
	for _, e := range moves {
		trips := float64(e.waited) / float64(scale.Clock(wait))
		overdue := e.waited > scale.Clock(overdueAfter) && !s.swamped
		if e.rank.standing == late && (overdue || trips*worthUnit > rival*float64(e.Bytes)) {
			e.rank.standing = pressing
		}
	}
}

// slackAt returns the time that is left for a move's rounds, on a link of some rate.
// A small move that is late gets a second deadline, or it would wait out a whole rush behind those that can be on time.
func (e *entry) slackAt(uplink Uplink, rate int64) time.Duration {
	left := uplink.OnTime - e.waited
	if again := time.Duration(secondChanceAfter * float64(uplink.OnTime)); e.waited > again && e.Bytes <= carried(rate, uplink.Scale.Clock(secondChanceMove)) {
		left += again
	}
	if e.Bytes <= carried(rate, lookahead) { // it is in the cutoverTime already
		return left
	}
	return left - cutoverTime
}

// rankMoves finds the most moves that can all be on time at a rate, as Moore and Hodgson did: it takes them
// in the order in which they are due, and gives up the largest so far whenever one would miss.
//
// Serving them in that order would keep everyone waiting until the last moment. So the shortest goes first,
// and a move counts as shorter the nearer it is to being due. One that has just been requested counts as a little longer,
// so that it does not interrupt one that is nearly as short, whose desktop would meanwhile write again to the pages that have been sent.
func rankMoves(moves []*entry, uplink Uplink, rate int64) {
	slices.SortFunc(moves, func(a, b *entry) int { return cmp.Or(cmp.Compare(a.slack, b.slack), compareDue(a, b)) })
	power := urgencyPower
	if slices.ContainsFunc(moves, func(e *entry) bool { return e.Screen > 0 }) {
		power = screensUrgencyPower
	}
	var kept largestFirst
	var bytes int64
	heldUp := slices.ContainsFunc(moves, func(e *entry) bool { return e.impatience > 1 })
	for _, e := range moves {
		left := max(e.slack-urgentBefore, 0).Seconds() / uplink.OnTime.Seconds()
		handicap := carried(rate, max(uplink.Scale.Clock(newFor)-max(e.waited, 0), 0)/newPart)
		urgency := min(math.Pow(left, -power), mostUrgency)
		if heldUp && !e.brief(uplink.Scale, rate) {
			urgency = min(urgency, yieldingUrgency)
		}
		e.rank = rank{timely, float64(e.Bytes+handicap) / urgency / e.impatience}
		heap.Push(&kept, e)
		if bytes += e.Bytes; OnLink(bytes, rate) > e.slack {
			largest := heap.Pop(&kept).(*entry)
			largest.rank, bytes = largest.lateRank(uplink, rate), bytes-largest.Bytes
		}
	}
}

// A regular's move should take under two minutes, and not merely be on time, unless its link is crowded. See journal/regulars-tail.md.
const (
	briefMove = Minute // of the link

	// Between these waits a brief move counts as shorter by the square of its wait, and so a heavy regular does not wait for all the light ones.
	impatientFrom, impatientUntil, mostImpatience = Minute / 4, 5 * Minute, 32

	// Meanwhile a longer move has at most this urgency. A first visit that is nearly due would stop every regular for minutes.
	yieldingUrgency = 2
)

// isQueued reports whether the smaller moves alone would take most of the time that one may. Any impatience then makes someone late.
func (s *Schedule) isQueued(uplink Uplink, rate int64) bool {
	inTime, queued := carried(rate, uplink.OnTime), int64(0)
	for _, e := range s.waiting {
		if e.Class == MoveClass && !e.Unasked && e.Bytes <= inTime/4 {
			queued += e.Bytes
		}
	}
	return queued > inTime*3/4
}

func (e *entry) brief(scale Scale, rate int64) bool {
	return e.Bytes <= carried(rate, scale.Clock(briefMove))
}

// impatienceAt returns how many times shorter a move counts for its wait.
func (e *entry) impatienceAt(scale Scale, rate int64) float64 {
	if e.Unasked || !e.brief(scale, rate) || e.waited > scale.Clock(impatientUntil) {
		return 1
	}
	waited := float64(e.waited) / float64(scale.Clock(impatientFrom))
	return min(max(waited*waited, 1), mostImpatience)
}

// lateRank ranks a move that will be late whatever it gets. It leaves the link to copies that keep others on time,
// unless it is small, others wait for it, or its user's screen would soon have cost as much. Each waits in proportion to its size.
func (e *entry) lateRank(uplink Uplink, rate int64) rank {
	r, scale := rank{late, float64(e.Bytes) / (time.Second + max(e.waited, 0)).Seconds()}, uplink.Scale
	small := max(carried(rate, max(scale.Clock(smallMove), lookahead)), carried(e.Screen, scale.Clock(restOfRush)))
	if e.Bytes <= small || e.Blocks {
		r.standing = pressing
	}
	return r
}

// largestFirst is a heap of moves.
type largestFirst []*entry

func (h largestFirst) Len() int           { return len(h) }
func (h largestFirst) Less(i, j int) bool { return h[i].Bytes > h[j].Bytes }
func (h largestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *largestFirst) Push(x any)        { *h = append(*h, x.(*entry)) }

func (h *largestFirst) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
