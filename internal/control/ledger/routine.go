package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// routinesSince is the version from which a history has Trips, hints may be passing, and a commute has times.
const routinesSince = 2

type (
	// A Hint says that a desktop will probably be asked to move to a site.
	Hint = travel.Hint

	// A Commute names the sites at which a desktop's user lives and works.
	Commute = travel.Commute
)

// trip returns the move as a trip, if it was one.
func (m *Move) trip() (travel.Trip, bool) {
	return travel.Trip{From: m.From, To: m.To, Asked: m.Requested, Took: m.Ended.Sub(m.Requested), Bytes: m.Report.Ahead + m.Report.BytesSent},
		m.Outcome == Arrived && m.From != m.To && !m.Kind.Unasked()
}

// Travels returns what is known of a resident's comings and goings.
func (d *Desktop) Travels() *travel.Record {
	r := &travel.Record{Site: d.Site}
	if d.Deletion != nil {
		return r
	}
	r.Trips, r.Hints, r.Commute = slices.Clone(d.Trips), d.Hints, d.Commute
	r.Came, r.Uses, r.Bookings, r.Reboot = d.Came, d.Uses, d.Bookings, d.RebootDue
	for i := range d.Moves {
		if trip, ok := d.Moves[i].trip(); ok {
			r.Trips = append(r.Trips, trip)
		}
	}
	if !d.Passed.IsZero() {
		r.Trips = slices.DeleteFunc(r.Trips, func(t travel.Trip) bool { return !t.Asked.After(d.Passed) })
	}
	return r
}

// withoutRoutine takes out what a node of an earlier version would drop.
func (h *History) withoutRoutine() {
	h.Trips, h.Commute, h.Hints = nil, Commute{Home: h.Commute.Home, Work: h.Commute.Work}, slices.Clone(h.Hints)
	for i := range h.Hints {
		h.Hints[i].Passing = false
	}
}

// Prepare records a hint.
type Prepare struct {
	Name    string
	Site    cluster.Site
	Token   pki.TokenID `cbor:",omitzero"` // of who asks
	Passing bool        `cbor:",omitempty"`
}

func (c Prepare) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := t.errIfLost(c.Site); err != nil {
			return err
		}
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		d.Hints = travel.WithHint(d.Hints, Hint{Site: c.Site, Given: t.now, Passing: t.Version >= routinesSince && c.Passing})
		return nil
	})
}

// SetCommute replaces a desktop's commute.
type SetCommute struct {
	Name    string
	Commute Commute
}

func (c SetCommute) needs() int {
	if c.Commute.Days != 0 {
		return Version6
	}
	if c.Commute.LeavesHome != 0 || c.Commute.LeavesWork != 0 {
		return routinesSince
	}
	return firstVersion
}

func (c SetCommute) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		for _, site := range []cluster.Site{c.Commute.Home, c.Commute.Work} {
			if err := t.errIfLost(site); err != nil {
				return err
			}
		}
		d.Commute = c.Commute
		return nil
	})
}
