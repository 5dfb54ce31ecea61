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

// A Pause is an operator's order that moves stop, or go on.
type Pause struct {
	On         bool
	By, Reason string
	Issued     time.Time
	Warrant    *cluster.Warrant `cbor:",omitempty"` // nil if its operator's credential could not sign

	// Saw has the dates, in Unix microseconds, of the latest orders that its giver's sites knew of, and its own. The slice is never changed.
	// It is empty for one that was given or passed on in protocol version 5.
	Saw []int64 `cbor:",omitempty"`
}

const (
	// keptPauses bounds Saw. A pause that is passed on after more orders than that takes effect again.
	keptPauses = 32

	// stalePause is by how much a pause must be older than a resume to be taken for a node's replay of an old order.
	stalePause = 24 * time.Hour
)

// Outranks reports whether the order replaces another, where no revision says which came first.
// Clocks may differ, so a pause beats a resume unless that was given in knowledge of it.
func (p Pause) Outranks(other Pause) bool {
	switch later := p.Issued.After(other.Issued); {
	case !p.opposes(other):
		return later
	case p.On:
		return !slices.Contains(other.Saw, p.Issued.UnixMicro()) && other.Issued.Sub(p.Issued) < stalePause
	default:
		return later && slices.Contains(p.Saw, other.Issued.UnixMicro())
	}
}

func (p Pause) opposes(other Pause) bool {
	return p.On != other.On && len(p.Saw) > 0 && len(other.Saw) > 0
}

// Knowing returns the order as one whose giver knew of those of the given dates.
func (p Pause) Knowing(dates []int64) Pause {
	p.Saw = append(keepLast(slices.Sorted(slices.Values(dates)), keptPauses-1), p.Issued.UnixMicro())
	return p
}

// KnownPauses returns the dates of the orders that the site has had or passes on, and of those that they saw.
func (s *State) KnownPauses() (dates []int64) {
	for _, p := range append(slices.Collect(maps.Values(s.OwedPauses)), s.Pause) {
		if !p.Issued.IsZero() {
			dates = append(append(dates, p.Saw...), p.Issued.UnixMicro())
		}
	}
	return dates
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
	if t.Version < Version6 {
		c.Pause.Saw = nil
	}
	for _, site := range c.Sites {
		order := c.Pause
		switch {
		case site == t.Site && (c.Direct || order.Outranks(t.Pause)):
			if c.Direct && order.Issued.Before(t.Pause.Issued) {
				order.Issued = t.Pause.Issued
			}
			t.Pause = order
			t.review()
		case site != t.Site && !t.LostSites[site] && order.Outranks(t.OwedPauses[site]):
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
