package site

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Spread has the ledger list a site among a desktop's standbys, unless the desktop would then stand still (R10).
func (a *Agent) Spread(name string, to cluster.Site, done func(error)) {
	if !a.siteLeases.Sustains(to) {
		done(fmt.Errorf("site %s gets its lease neither from site %s nor from most sites, so a copy there would pause the desktop: see 'driftdesk status'", a.site(), to))
		return
	}
	a.Propose(ledger.Spread{Name: name, Site: to}, done)
}
