package sitelease

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Behind reports whether a site last answered from a ledger that is too old for this release. No lease is taken from that.
func (h *Holder) Behind(site cluster.Site) bool {
	return h.behind[site] && !h.node.State().LostSites[site]
}

// showsBehind reports whether an answer is from a ledger that records no leases, or from one before version 6, which waits out no waiver.
func (h *Holder) showsBehind(answer directory.NotLost) bool {
	_, speaks := h.node.State().Versions()
	return answer.For == "" || !answer.Waits && speaks > ledger.Version6
}

// mayBeBehind reports whether a site is to be asked, though this node may have its lease from a neighbour or from its last daemon.
func (h *Holder) mayBeBehind(site cluster.Site) bool {
	state := h.node.State()
	behind, answered := h.behind[site]
	return behind || !answered && state.Version >= ledger.Version6 && state.SiteLeases.Promised[site] == 0
}
