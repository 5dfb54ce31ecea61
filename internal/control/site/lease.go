package site

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// leased passes the node's lease on to the desktops that the ledger lets it run (L1).
func (a *Agent) leased(until clock.Time) {
	if !a.standing.Allows(until) {
		return
	}
	a.lease, a.outvoted = until, a.isOutvoted()
	if a.refusesToStart() {
		return
	}
	if a.joined == 0 && !a.awaitsUpgrade() {
		a.inherits = a.cfg.Intact && a.ledger.Guarded()
		a.ledger.Join(a.member.Unbacked(), slices.Collect(maps.Values(a.met))...)
		return
	}
	if until <= a.now() { // it has come too late to let anything run
		return
	}
	lapsed := a.now() >= a.passed
	if a.passed = until; lapsed {
		a.leasedSince = a.now()
	}
	for _, d := range a.lessees {
		d.renew(lapsed)
	}
	a.lessees = slices.DeleteFunc(a.lessees, func(d *desktop) bool {
		d.enlisted = d.leasing()
		return !d.enlisted
	})
	if a.failureDetector.leased(); a.joined != 0 {
		a.grantor.Follow()
	}
}

func (a *Agent) quit(err error) {
	a.halt()
	a.cfg.Failed(err)
}

// halt ends the node's desktops, and its part in its site.
func (a *Agent) halt() {
	a.joined = 0
	for _, m := range a.cfg.Adopted {
		m.Kill()
	}
	for _, d := range a.desktops {
		for _, m := range []guest.Control{d.machine, d.blank} {
			if m != nil {
				m.Kill()
			}
		}
	}
}

// leasedFor returns how long this node has held its lease without a lapse.
func (a *Agent) leasedFor() time.Duration {
	if !a.Current() {
		return 0
	}
	return a.now().Sub(a.leasedSince)
}
