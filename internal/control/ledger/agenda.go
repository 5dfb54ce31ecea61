package ledger

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// An Agenda says where a desktop's user has been and will be. It is kept from Version6 on, and a site in an earlier version drops it.
// Its slices are replaced, never changed.
type Agenda struct {
	Uses     []travel.Use     `cbor:",omitempty"`
	Bookings []travel.Booking `cbor:",omitempty"`

	// Seat is the use under way, by the last word of a host. So the next host, or the next daemon, knows that the user is connected.
	Seat Seat `cbor:",omitzero"`

	RebootDue travel.Reboot `cbor:",omitzero"`
	BootedAt  time.Time     `cbor:",omitzero"`

	// Came is when a move ahead brought the desktop to this site, and is zero if it was asked for.
	// Awaits means that its user was elsewhere then, and has since neither come here nor asked for it.
	Came   time.Time `cbor:",omitzero"`
	Awaits bool      `cbor:",omitempty"`

	// Passed is when the desktop last passed from a user. Its history keeps the trips up to then, which say nothing of the next.
	Passed time.Time `cbor:",omitzero"`

	BookingAllowance, RestartAllowance Allowance `cbor:",omitzero"`
}

// A Seat is a use that the encoder leaves out while it is zero, which it never does with an array.
type Seat struct{ Use travel.Use }

// forgetUser takes out where one person has been and will be, as the desktop passes from them.
func (t *txn) forgetUser(d *Desktop) {
	if t.Version >= Version6 {
		d.Uses, d.Bookings, d.Seat, d.Awaits, d.Passed = nil, nil, Seat{}, false, t.now
	}
	if t.Version >= Version7 {
		d.Commute, d.Hints = Commute{}, nil
	}
}

// withoutAgenda takes out what a node of an earlier version would drop.
func (h *History) withoutAgenda() {
	h.Agenda, h.Slumber, h.Commute.Days = Agenda{}, Slumber{}, 0
	for i := range h.Moves {
		h.Moves[i].Kind, h.Moves[i].Waited, h.Moves[i].Rebalance = Asked, 0, false
	}
}

// Book cancels the bookings for some dates, and then makes others. It does all of that or nothing.
type Book struct {
	Name            string
	Made, Cancelled []travel.Booking `cbor:",omitempty"`
	Token           pki.TokenID      `cbor:",omitzero"` // of who asks
}

func (Book) needs() int { return Version6 }

func (c Book) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) (err error) {
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		for _, b := range c.Cancelled {
			d.Bookings = travel.WithoutBooking(d.Bookings, b)
		}
		for _, b := range c.Made {
			if err := t.errIfLost(b.Site); err != nil {
				return err
			}
			if d.Bookings, err = travel.WithBooking(d.Bookings, b, t.now); err != nil {
				return fmt.Errorf("desktop %s %w", d.Name, err)
			}
		}
		if len(d.Bookings) == 0 { // as a snapshot gives it back
			d.Bookings = nil
		}
		return nil
	})
}

// ExpectReboot says when a desktop will be restarted, or with a zero span that it will not.
type ExpectReboot struct {
	Name   string
	Reboot travel.Reboot
}

func (ExpectReboot) needs() int { return Version6 }

func (c ExpectReboot) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		d.RebootDue = c.Reboot
		return nil
	})
}

// NoteUse is a host's word that its desktop's user is connected from a site, or has been. It ends the use that was under way.
type NoteUse struct {
	Name  string
	Epoch cluster.Epoch
	Use   travel.Use
	Open  bool
	Gap   time.Duration // as in travel.WithUse
}

func (NoteUse) needs() int { return Version6 }

func (c NoteUse) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if seat := d.Seat.Use; seat.Site != "" {
			seat.Until = max(seat.Until, c.Use.From)
			d.Uses = travel.WithUse(d.Uses, seat, c.Gap)
		}
		if d.Seat = (Seat{}); c.Open {
			d.Seat.Use = c.Use
		}
		t.use(d, c.Use, c.Gap)
		return nil
	})
}

// use adds one. If it shows that the user has travelled to a desktop that went ahead, the site's history gets the move that they were spared.
func (t *txn) use(d *Desktop, u travel.Use, gap time.Duration) {
	if d.Awaits && u.Site == t.Site {
		t.noteEnd(d, &Move{
			ID: fmt.Sprint("found-", d.Epoch), From: d.lastSeen(), To: t.Site, Kind: Found,
			Outcome: Skipped, Reason: "the desktop had gone ahead of its user", Requested: t.now,
		}, "")
		d.Awaits = false
	}
	d.Uses = travel.WithUse(d.Uses, u, gap)
}

// lastSeen returns where the user of a desktop that has gone ahead was last known to be.
func (d *Desktop) lastSeen() cluster.Site {
	var left cluster.Site
	for _, m := range d.Moves {
		if m.Outcome == Arrived && m.From != m.To {
			left = m.From
		}
	}
	if n := len(d.Uses); n > 0 && (d.Uses[n-1].Site != d.Site || d.Site == d.Commute.Home) { // nobody stays at work overnight
		return d.Uses[n-1].Site
	}
	return left
}
