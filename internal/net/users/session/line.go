package session

import "math"

// A Line has a polled service take its connections' input in the order in which that began to wait.
// Each keeps a ticket in its State, so the order outlasts a move. A new Line admits none until it has seen a whole round.
type Line struct {
	last uint64 // the highest ticket that it has seen

	lowest, lowestBefore uint64 // that were held in this round, and in the last
}

// Round is called between two rounds, in each of which every connection is served.
func (l *Line) Round() { l.lowest, l.lowestBefore = math.MaxUint64, l.lowest }

// Admits reports whether a connection that has input may go on. It first replaces a ticket of zero with a new one.
func (l *Line) Admits(ticket *uint64) bool {
	if l.last = max(l.last, *ticket); l.lowestBefore == 0 {
		return false
	}
	if *ticket == 0 {
		l.last++
		*ticket = l.last
	}
	return *ticket <= min(l.lowest, l.lowestBefore)
}

// Hold keeps later tickets waiting, in this round and the next.
func (l *Line) Hold(ticket uint64) {
	if ticket != 0 {
		l.lowest = min(l.lowest, ticket)
	}
}
