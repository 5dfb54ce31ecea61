package sitelease

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// renewalSlack is the time for a leader to renew a lease that is due, and for its neighbours to hear of that.
const renewalSlack = 3 * askEvery

// Sustains reports whether a desktop could go on running with a standby at the site. A lease that is no longer renewed only puts its pause off.
func (h *Holder) Sustains(standby cluster.Site) bool {
	now, sites, end := h.node.Now(), h.node.State().Directory.Sites, h.End([]cluster.Site{standby})
	renews := func(site cluster.Site) bool {
		return site == h.node.Site() || h.ends[site] > now && now <= h.due(site, leaderPart).Add(renewalSlack)
	}
	renewing := 0
	for _, site := range sites {
		if renews(site) {
			renewing++
		}
	}
	sustains := end == forever || end > now && (renews(standby) || 2*renewing > len(sites))
	h.wanting = h.wanting || !sustains // the leader may be the only node that cannot reach them
	return sustains
}

// silentAfter is how long a site has granted nothing before an alarm names it. Every node has asked for itself by then.
const silentAfter = pacedAs / 2

// Waning returns the sites that have stopped renewing this one's lease, if the rest are too few to keep it going, and how long it then lasts.
func (h *Holder) Waning() (silent []cluster.Site, left time.Duration) {
	now, state := h.node.Now(), h.node.State()
	rivals, ends := state.Rivals(ledger.Except(state.SiteLeases.Heeding, state.SiteLeases.Off...)), map[cluster.Site]clock.Time{}
	for _, site := range h.others(state.SiteLeases.Running) {
		if ends[site] = h.ends[site]; ends[site] > now && h.unheardFor(site) < silentAfter {
			ends[site] = forever
		} else if slices.Contains(rivals, site) {
			silent = append(silent, site)
		}
	}
	end := forever
	for _, site := range silent {
		end = min(end, h.beside(ends, site, state.SiteLeases.Running))
	}
	if end = max(end, h.waivedUntil()); end == forever || end <= now {
		return nil, 0
	}
	return silent, end.Sub(now)
}

// Lapsed returns those of the sites whose leases this node does not hold, nor a waiver in their place.
func (h *Holder) Lapsed(sites []cluster.Site) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool { return max(h.ends[site], h.waivedUntil()) > h.node.Now() })
}

// Granted returns the length of the last lease that this node has from a site, or zero.
func (h *Holder) Granted(site cluster.Site) time.Duration { return h.ends[site].Sub(h.renewed[site]) }
