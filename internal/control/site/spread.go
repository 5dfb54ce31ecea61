package site

import (
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Spread has the ledger list a site among a desktop's standbys, unless the desktop would then stand still (R10).
func (a *Agent) Spread(name string, to cluster.Site, done func(error)) {
	a.spread(ledger.Spread{Name: name, Site: to}, to, done)
}

// ErrShortLease is why a site gets no off-site copy. A site stays listed for good, so one copy would let any longer cut pause the desktop.
var ErrShortLease = errors.New("grants too short a lease for an off-site copy")

// SpreadDisk is Spread for an off-site copy. Nobody has asked for that, so it must also pause nothing in a cut.
func (a *Agent) SpreadDisk(name string, to cluster.Site, done func(error)) {
	if granted := a.siteLeases.Granted(to); granted < a.cfg.OffsiteLease {
		done(fmt.Errorf("site %s %w: %v, where it takes %v", to, ErrShortLease, granted, a.cfg.OffsiteLease))
		return
	}
	a.spread(ledger.SpreadDisk{Name: name, Site: to}, to, done)
}

func (a *Agent) spread(c ledger.Command, to cluster.Site, done func(error)) {
	if !a.siteLeases.Sustains(to) {
		done(fmt.Errorf("site %s gets its lease neither from site %s nor from most sites, so a copy there would pause the desktop: see 'driftdesk status'", a.site(), to))
		return
	}
	a.Propose(c, done)
}
