package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A drain prefers this many learnt sites at most, besides hints and the commute, and none less likely than leastWorth.
	mostLearned = 2
	leastWorth  = 0.2
)

type preference struct {
	Site  cluster.Site
	Worth float64
}

// preferences returns where a drain of its site should send a resident, the best first. Each earlier move out
// of this site votes for where it led, recent ones the most, and the last move votes for going back.
// Hints come before all of those, and then the ends of its commute.
//
// The result enters the ledger, so stored entries replay through it. Unlike policy.Routine, it may therefore never be tuned.
func (d *Desktop) preferences(now time.Time) []preference {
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
	var sites []preference
	for site, v := range votes {
		if v/total >= leastWorth {
			sites = append(sites, preference{site, v / total})
		}
	}
	slices.SortFunc(sites, func(a, b preference) int { return cmp.Or(cmp.Compare(b.Worth, a.Worth), cmp.Compare(a.Site, b.Site)) })
	sites = sites[:min(len(sites), mostLearned)]
	lead := func(site cluster.Site, worth float64) {
		sites = slices.Insert(slices.DeleteFunc(sites, func(p preference) bool { return p.Site == site }), 0, preference{site, worth})
	}
	if d.Commute != (Commute{}) {
		lead(d.Commute.Work, Likely)
		lead(d.Commute.Home, Likely)
	}
	for _, h := range d.Hints {
		if now.Sub(h.Given) < hintLife && !h.Passing {
			lead(h.Site, Hinted)
		}
	}
	return slices.DeleteFunc(sites, func(p preference) bool { return p.Site == d.Site })
}
