package sitelease

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// silentRounds is how often a leader asks an overdue site before it believes that, since it may itself have stood still.
const silentRounds = 5

// noteSilences is called once a round. So that a silence makes one event, it is left to the next site in order of name that answers.
func (h *Holder) noteSilences() {
	state, overdue := h.node.State(), map[cluster.Site]int{}
	defer func() { h.overdue = overdue }()
	if !h.node.Leading() || !h.node.Current() || state.Version < ledger.Version6 || h.Asking() < silentAfter {
		return
	}
	sites := slices.Sorted(slices.Values(state.Directory.Sites))
	at := slices.Index(sites, state.Site)
	ours := true
	for _, site := range slices.Backward(slices.Concat(sites[at+1:], sites[:max(at, 0)])) {
		_, heard := h.renewed[site]
		noted := slices.Contains(state.Silent, site)
		if heard && h.unheardFor(site) < silentAfter-silentRounds*askEvery {
			if ours = false; noted {
				port.ProposeOnce(h.node, ledger.NoteSilence{Site: site, End: true}, nil)
			}
		} else if overdue[site] = h.overdue[site] + 1; ours && !noted && overdue[site] >= silentRounds {
			port.ProposeOnce(h.node, ledger.NoteSilence{Site: site}, nil)
		}
	}
}
