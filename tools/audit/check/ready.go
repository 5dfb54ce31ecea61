package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const (
	// framing is what a move may send besides what its standby lacks, which does not compress.
	framing = 96 << 10

	// readyTrip is how long a move of a few MiB may take, with nothing to hold it up.
	readyTrip = 10 * time.Second

	// lead is how long after its start a fault may take hold, since some are an operator's orders.
	lead = 2 * time.Second
)

// trips holds what `desktop ready` said against the move that followed it. A fault that was in force throughout excuses
// only slowness, since the command should have seen it.
func (t *trial) trips() {
	for _, trip := range t.Trips {
		changes := slices.ContainsFunc(t.everyFault, func(f history.Fault) bool { return mayOutdate(f, trip) })
		since := history.Span{From: trip.Compared, To: trip.To}
		rebooted := slices.ContainsFunc(t.Stops, func(s history.Stop) bool { return s.Rebooted() && s.AtMost.Meets(since) })
		faultless := len(t.faultsIn(trip.Span)) == 0
		switch allowed := trip.Lacks + t.writtenIn(since); {
		case trip.Lacks > trip.Within:
			t.violate(history.Ready, trip.From, "it was ready within %d bytes, and lacked %d", trip.Within, trip.Lacks)
		case changes || rebooted:
		case trip.Move.State != history.Arrived, faultless && trip.Length() > readyTrip:
			t.violate(history.Ready, trip.From, "it was ready, and %v later its move was %+v%s", trip.Length(), trip.Move, t.describe(trip.Span))
		case trip.Move.Sent > allowed+allowed/16+framing:
			t.violate(history.Ready, trip.From, "its standby at %s lacked %d bytes, or %d with later writes, and its move sent %d%s",
				trip.Site, trip.Lacks, allowed, trip.Move.Sent, t.describe(since))
		default:
			t.Counts["trips that were as ready as was said"]++
		}
	}
}

// mayOutdate reports whether a fault may have changed things between the answer and the end of the move.
func mayOutdate(f history.Fault, trip history.Trip) bool {
	switch {
	case !f.Touches(trip.Site) && !f.Touches(trip.Move.From) && trip.Move.From != "":
		return false
	case f.Kind.Sickens() && f.Touches(trip.Site) && trip.Meets(history.Span{From: f.From, To: cmp.Or(f.Noticed, f.To+lead)}):
		return true // the site changes its keepers when it notices
	}
	return history.Span{From: f.From, To: f.From + lead}.Meets(trip.Span) || trip.Holds(f.To) && !f.Kind.ExcusesNothing()
}

// writtenIn returns the bytes that the audit wrote to whole blocks in a span.
func (t *trial) writtenIn(span history.Span) (bytes int64) {
	for _, a := range t.Accesses {
		if a.Write && a.Meets(span) {
			bytes += int64(len(a.Versions)) * history.Block
		}
	}
	return bytes
}
