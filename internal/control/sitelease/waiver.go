package sitelease

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A waiver is a lease that an operator fetches by word of mouth: no site has declared this one lost, so each would wait from now for as long as it has promised (R14).
// It is kept and shared as the others are, and so ends with the power. The ledger only says whether the site relies on one.

const (
	// SharedWithin is the time for a node's neighbours to learn of its waiver, once the ledger has recorded that.
	SharedWithin = askEvery * 5 / 4

	// waiverRounds gives every node the time to learn of the leases before it needs them again.
	waiverRounds = 5
)

// Waive takes an operator's word that at some moment the site had not been declared lost. It counts once the ledger has applied the command.
func (h *Holder) Waive(at clock.Time) ledger.WaiveSiteLease {
	h.waive(at)
	h.keep()
	return ledger.WaiveSiteLease{}
}

func (h *Holder) waive(at clock.Time) {
	if h.word == nil || *h.word < at {
		h.word = &at
	}
}

// waivedUntil returns until when the site needs no other lease. A ledger in version 5 has nodes that share no waiver, and end none.
func (h *Holder) waivedUntil() clock.Time {
	switch state := h.node.State(); {
	case !state.SiteLeases.Waived:
		return 0
	case state.Version < ledger.Version6:
		return forever
	case h.word == nil:
		return 0
	default:
		return h.word.Add(state.Waivable(h.length))
	}
}

// endWaiver takes leases of any length for contact, since a waiver is offered only once most sites' have run out.
func (h *Holder) endWaiver() {
	state := h.node.State()
	if h.inTouch++; h.against(h.ends, h.others(state.Contenders()), state.SiteLeases.Running) <= h.node.Now() {
		h.inTouch = 0
	}
	if h.inTouch > waiverRounds && state.SiteLeases.Waived && h.node.Current() && h.node.Leading() {
		port.ProposeOnce(h.node, ledger.WaiveSiteLease{End: true}, nil)
	}
}
