package sitelease

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// Behind reports whether a site last answered as a release before this one does whose ledger is too old to record leases. That grants none.
func (h *Holder) Behind(site cluster.Site) bool {
	return h.behind[site] && !h.node.State().LostSites[site]
}
