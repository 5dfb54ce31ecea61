package sitelease

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// renewalSlack is the time for a leader to renew a lease that is due, and for its neighbours to hear of that.
const renewalSlack = 3 * askEvery

// Sustains reports whether a desktop could go on running with a standby at the site. A lease that is no longer renewed only puts its pause off.
func (h *Holder) Sustains(standby cluster.Site) bool {
	now, sites, end := h.node.Now(), h.node.State().Directory.Sites, h.End([]cluster.Site{standby})
	renews := func(site cluster.Site) bool {
		return site == h.node.Site() || h.ends[site] > now && now.Sub(h.renewed[site]) <= h.length/leaderPart+renewalSlack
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
