package sitelease

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A site makes as many renewals a second among a hundred sites as among nine. It keeps the full pace with those
// whose silence it is first to report, and shares the rest of that rate among the others. No lease is any longer for that.
const (
	watchedSites = 2
	sharedSites  = 6

	// A node that lacks no lease asks its leader only for those of so many seconds.
	recentFor = 5 * askEvery
)

type spacing struct {
	watched []cluster.Site // those before this one in order of name, and then the last
	slack   time.Duration  // how much later the others' leases are renewed
}

// space takes the sites whose leases are wanted, in order.
func (h *Holder) space(others []cluster.Site) {
	h.spacing = spacing{}
	if excess := len(others) - watchedSites - sharedSites; excess > 0 {
		at, _ := slices.BinarySearch(others, h.node.Site())
		for i := range watchedSites {
			h.watched = append(h.watched, others[(at+len(others)-1-i)%len(others)])
		}
		h.slack = pacedAs / leaderPart * time.Duration(excess) / sharedSites
	}
}

// slackOf returns how much later a site's lease is renewed, and its silence counts. A short one is still renewed once a twelfth has gone.
func (h *Holder) slackOf(site cluster.Site) time.Duration {
	if slices.Contains(h.watched, site) {
		return 0
	}
	return min(h.slack, max(h.Granted(site)-pacedAs, 0)/leaderPart)
}

// unheardFor returns how long ago a site last granted a lease, less its slack.
func (h *Holder) unheardFor(site cluster.Site) time.Duration {
	return h.node.Now().Sub(h.renewed[site]) - h.slackOf(site)
}
