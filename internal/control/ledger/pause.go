package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrPaused refuses to copy a desktop, or to open an attempt. The request stays, and waits.
var ErrPaused = errors.New("moves are paused")

// A Pause is an operator's order that moves stop, or go on. Of two, the one issued later holds.
type Pause struct {
	On         bool
	By, Reason string
	Issued     time.Time
	Warrant    *cluster.Warrant `cbor:",omitempty"` // nil if its operator's credential could not sign
}

// Err returns what the order means for a move into, out of or inside the site.
func (p Pause) Err(site cluster.Site) error {
	switch {
	case !p.On:
		return nil
	case p.Reason == "":
		return fmt.Errorf("%w at site %s by %s", ErrPaused, site, p.By)
	}
	return fmt.Errorf("%w at site %s by %s (%s)", ErrPaused, site, p.By, p.Reason)
}

// ErrIfPaused is Err for a move of one of the site's desktops. A rescue goes on, as the failover that it forestalls would (X8).
func (s *State) ErrIfPaused(d *Desktop, to cluster.Site) error {
	if to == s.Site && s.rescuing(d) {
		return nil
	}
	return s.Pause.Err(s.Site)
}

// Event describes the order for a site's history.
func (p Pause) Event() Event {
	if p.On {
		return Event{Action: "moves.pause", Detail: p.Reason}
	}
	return Event{Action: "moves.resume", Detail: p.Reason}
}

// PassedOn returns the order for a site that hears of it from another.
func (p Pause) PassedOn(to cluster.Site) Order {
	e := p.Event()
	e.By.Name, e.Subject = p.By, string(to)
	return Order{Command: SetPause{Pause: p, Sites: []cluster.Site{to}}, Event: e, Seen: &Seen{At: p.Issued}}
}

// SetPause gives an order to some sites. This site obeys it if it is one of them, and takes on telling the others.
type SetPause struct {
	Pause Pause
	Sites []cluster.Site

	// Direct means that no other site has passed the order on. Unless it is overtaken, it is then the latest whatever the clocks say.
	Direct bool
}

func (c SetPause) apply(t *txn) error {
	if t.Version < Version5 {
		c.Pause.Warrant = nil
	}
	for _, site := range c.Sites {
		order := c.Pause
		switch {
		case site == t.Site && (c.Direct || order.Issued.After(t.Pause.Issued)):
			if order.Issued.Before(t.Pause.Issued) {
				order.Issued = t.Pause.Issued
			}
			t.Pause = order
			t.review()
		case site != t.Site && !t.LostSites[site] && order.Issued.After(t.OwedPauses[site].Issued):
			if t.OwedPauses == nil {
				t.OwedPauses = map[cluster.Site]Pause{}
			}
			t.OwedPauses[site] = order
		}
	}
	return nil
}

// PauseDelivered records that another site's ledger has had the order that was issued then.
type PauseDelivered struct {
	Site   cluster.Site
	Issued time.Time
}

func (c PauseDelivered) apply(t *txn) error {
	if t.OwedPauses[c.Site].Issued.Equal(c.Issued) {
		delete(t.OwedPauses, c.Site)
	}
	return nil
}

// AfterPauses returns now, or else a date just after every order that the site has had or passes on. So one that follows those outranks them at a silent site.
func (s *State) AfterPauses(now time.Time) time.Time {
	for _, p := range append(slices.Collect(maps.Values(s.OwedPauses)), s.Pause) {
		if !now.After(p.Issued) {
			now = p.Issued.Add(time.Microsecond)
		}
	}
	return now
}
