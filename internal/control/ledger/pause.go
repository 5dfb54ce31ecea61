package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrPaused refuses to copy a desktop, or to open an attempt. The request stays, and waits.
var ErrPaused = errors.New("moves are paused")

// keptPauses is more orders than operators give while a copy of one can still be on its way.
const keptPauses = 16

// A Pause is an operator's order that moves stop, or go on. Of two, the one issued later holds.
type Pause struct {
	On         bool
	By, Reason string
	Issued     time.Time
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

// SetPause gives an order to some sites. This site obeys it if it is one of them, and takes on telling the others.
type SetPause struct {
	Pause Pause
	Sites []cluster.Site

	// Direct means that the operator is waiting for the answer, so that the order is the latest whatever the clocks say.
	Direct bool
}

func (c SetPause) apply(t *txn) error {
	for _, site := range c.Sites {
		order := c.Pause
		switch {
		case site == t.Site && slices.Contains(t.ObeyedPauses, order.Issued.UnixNano()):
			// An order is sent to several nodes if the first is slow, and that one's copy may come after a later order.
		case site == t.Site && (c.Direct || order.Issued.After(t.Pause.Issued)):
			if t.Version > firstVersion {
				t.ObeyedPauses = append([]int64{order.Issued.UnixNano()}, t.ObeyedPauses[:min(len(t.ObeyedPauses), keptPauses-1)]...)
			}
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
