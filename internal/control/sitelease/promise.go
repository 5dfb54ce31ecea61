package sitelease

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A waiver is no longer than the other sites have promised to wait (R14, spec/promise.pml). The holder's leader records each promise in its ledger.
// A grantor that would wait for less puts a nonce in its grants, once all its longer leases have run out. It is released when every site has returned that.

// promises is the part of a Holder that records them. One proposal is under way at a time, so the ledger has them in the order in which they were heard.
type promises struct {
	heard     map[cluster.Site]promise // since the last proposal
	recording bool
	confirmed map[cluster.Site]uint64 // each grantor's last nonce whose promise the ledger has had
}

type promise struct {
	length  time.Duration
	confirm uint64
	term    uint64 // in which this node heard it, as the leader
}

// hearPromise ignores a lease that has run out, since its grantor may have been released from that promise.
func (h *Holder) hearPromise(from cluster.Site, grant directory.NotLost) {
	state := h.node.State()
	asked, ok := h.askedAt(grant.Nonce)
	if !ok || !grant.Waits || asked.Add(grant.Lease) <= h.node.Now() || !h.node.Leading() || state.Version < ledger.Version6 {
		return
	}
	if h.recording || state.SiteLeases.Promised[from] != grant.Lease || grant.Confirm != 0 && grant.Confirm != h.confirmed[from] && !state.SiteLeases.Waived {
		h.heard[from] = promise{grant.Lease, grant.Confirm, h.port.Term()}
	}
}

// notePromises confirms nothing during a waiver, which a node that lags would still measure by the longer promise.
func (h *Holder) notePromises() {
	if len(h.heard) == 0 || h.recording {
		return
	}
	heard, note := h.heard, ledger.NotePromises{Lengths: map[cluster.Site]time.Duration{}, Look: ledger.Look{Term: h.port.Term()}}
	for site, p := range heard {
		if p.term == note.Look.Term {
			note.Lengths[site] = p.length
		}
	}
	h.heard, h.recording = map[cluster.Site]promise{}, true
	h.node.Propose(note, func(err error) {
		if h.recording = false; err == nil && !h.node.State().SiteLeases.Waived {
			for site := range note.Lengths {
				h.confirmed[site] = heard[site].confirm
			}
		}
	})
}

// A release is a leader's request to be let off its longer promises.
type release struct {
	nonce     uint64 // zero while it has none
	term      uint64
	from, to  time.Duration
	confirmed []cluster.Site
}

// confirm returns the nonce of the release that is now due, or zero.
func (g *Grantor) confirm() uint64 {
	from, to := g.node.State().SiteLeases.Longest, g.holder.length
	switch r := g.release; {
	case !g.outlasted():
		g.release = release{}
	case r.nonce == 0 || r.term != g.term || r.from != from || r.to != to:
		g.release = release{nonce: g.node.Rand.Uint64() | 1, term: g.term, from: from, to: to}
	}
	return g.release.nonce
}

func (g *Grantor) hearConfirmation(site cluster.Site, nonce uint64) {
	if nonce != 0 && nonce == g.confirm() {
		g.release.confirmed = append(ledger.Except(g.release.confirmed, site), site)
	}
}

// released reports whether Longest may fall to the setting. A lost site counts until it is fenced or off. A ledger in version 5 has promised nothing.
func (g *Grantor) released() bool {
	state := g.node.State()
	awaited := func(site cluster.Site) bool { return !slices.Contains(g.release.confirmed, site) }
	return g.confirm() != 0 && (state.Version < ledger.Version6 || !slices.ContainsFunc(g.holder.others(state.Contenders()), awaited))
}
