package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	keptHints = 4

	// A desktop is copied ahead to this many sites at most, besides hints and its commute, and to none less likely than leastWorth.
	mostLearned = 2
	leastWorth  = 0.2
)

// A Hint says that a desktop will probably be asked to move to a site.
type Hint struct {
	Site  cluster.Site
	Given time.Time
}

// A Prospect is a site to which a desktop should be copied ahead.
type Prospect struct {
	Site  cluster.Site
	Worth float64
}

// Prospects returns where a resident is likely to go next, the likeliest first. Each earlier move out
// of this site votes for where it led, recent ones the most, and the last move votes for going back.
// Hints come before all of those, and then the ends of its commute.
func (d *Desktop) Prospects(now time.Time) []Prospect {
	if d.Deletion != nil {
		return nil
	}
	votes, total, weight, last := map[cluster.Site]float64{}, 0.0, 1.0, true
	for _, m := range slices.Backward(d.Moves) {
		switch {
		case m.Outcome != Arrived || m.From == m.To:
			continue
		case last:
			votes[m.From], total = 0.75, 0.75
		case m.From == d.Site:
			votes[m.To], total, weight = votes[m.To]+weight, total+weight, weight*0.8
		}
		last = false
	}
	var prospects []Prospect
	for site, v := range votes {
		if v/total >= leastWorth {
			prospects = append(prospects, Prospect{site, v / total})
		}
	}
	slices.SortFunc(prospects, func(a, b Prospect) int { return cmp.Or(cmp.Compare(b.Worth, a.Worth), cmp.Compare(a.Site, b.Site)) })
	prospects = prospects[:min(len(prospects), mostLearned)]
	lead := func(site cluster.Site, worth float64) {
		prospects = slices.Insert(slices.DeleteFunc(prospects, func(p Prospect) bool { return p.Site == site }), 0, Prospect{site, worth})
	}
	if d.Commute != (Commute{}) {
		lead(d.Commute.Work, Likely)
		lead(d.Commute.Home, Likely)
	}
	for _, h := range d.Hints {
		if now.Sub(h.Given) < hintLife {
			lead(h.Site, Hinted)
		}
	}
	return slices.DeleteFunc(prospects, func(p Prospect) bool { return p.Site == d.Site })
}

// Prepare records a hint.
type Prepare struct {
	Name  string
	Site  cluster.Site
	Token pki.TokenID `cbor:",omitzero"` // of who asks
}

func (c Prepare) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := t.errIfLost(c.Site); err != nil {
			return err
		}
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		d.Hints = slices.DeleteFunc(d.Hints, func(h Hint) bool { return h.Site == c.Site })
		d.Hints = keepLast(append(d.Hints, Hint{c.Site, t.now}), keptHints)
		return nil
	})
}

// A Commute names the sites at which a desktop's user lives and works, which may be the same. Unlike a hint, it never runs out.
type Commute struct{ Home, Work cluster.Site }

// SetCommute replaces a desktop's commute.
type SetCommute struct {
	Name    string
	Commute Commute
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
