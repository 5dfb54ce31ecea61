package sitelease

import (
	"cmp"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// The length of a lease may change at any time, and sites hear of that at different times. So no wait counts on it.
// A wait counts on the ledger's Longest, which rises before a longer lease is granted, and falls only once the last has run out (R11).
// It also stays while a site may not have heard, since a waiver there lasts for the length that it was promised (promise.go).

// SetLength changes the length of the leases that the node takes and grants. It gives up what it holds beyond that, counted from now.
func (h *Holder) SetLength(length time.Duration) {
	if now := h.node.Now(); length < h.length {
		h.shortened, h.informed = now, 0
		for site := range h.ends {
			h.ends[site], h.told[site] = min(h.ends[site], now.Add(length)), min(h.told[site], now.Add(length))
		}
	}
	h.length = length
}

// A Memento keeps the ledger's Longest outside the data folder, since a restore of that may bring back a shorter one than has been granted since.
type Memento struct {
	Longest time.Duration       // as an earlier daemon left it
	Save    func(time.Duration) // unless it is nil; it does not block
}

// bounds is the part of a Grantor that knows how long its site's leases may be.
type bounds struct {
	memento  Memento
	recalled clock.Time    // until when leases from before this daemon may run
	restored bool          // the ledger has had the memento's figure since this daemon started
	saved    time.Duration // in the memento
	bounding time.Duration // what Longest is about to become, or zero
}

func newBounds(m Memento, now clock.Time) bounds {
	return bounds{memento: m, recalled: now.Add(m.Longest + drift(m.Longest)), saved: m.Longest}
}

// grantable returns the length of a lease that is granted now.
func (g *Grantor) grantable() time.Duration {
	length := min(g.holder.length, g.node.State().SiteLeases.Longest)
	return min(length, cmp.Or(g.bounding, length))
}

// outstanding returns the length of the longest lease that the site is known to have granted, and that may still run.
func (g *Grantor) outstanding() time.Duration {
	longest := g.node.State().SiteLeases.Longest
	if g.memento.Longest > longest && (g.node.Now() < g.recalled || g.recalling()) {
		return g.memento.Longest
	}
	return longest
}

// recalling reports whether the ledger has yet to get the memento's figure, which other sites may have been promised.
func (g *Grantor) recalling() bool { return !g.restored && g.node.State().Version >= ledger.Version6 }

// outlasted reports whether the setting is below Longest, and every longer lease has run out. Only the leader can tell.
func (g *Grantor) outlasted() bool {
	return g.holder.length < g.node.State().SiteLeases.Longest && g.node.Now().Sub(max(g.since, g.holder.shortened)) > g.longest()
}

// longest returns how long any lease may run after it was asked for, by this node's clock.
func (g *Grantor) longest() time.Duration {
	longest := max(g.outstanding(), g.holder.length)
	return longest + drift(longest)
}

func (g *Grantor) bound(longest time.Duration) ledger.BoundSiteLeases {
	c := ledger.BoundSiteLeases{Longest: longest, Look: ledger.Look{Term: g.port.Term()}}
	if state := g.node.State(); state.Version >= ledger.Version6 {
		c.From = state.SiteLeases.Longest
	}
	return c
}

// followLength keeps the memento up to date, and as the leader the ledger.
func (g *Grantor) followLength(leads bool) {
	state := g.node.State()
	g.restored = g.restored || state.SiteLeases.Longest >= g.memento.Longest
	if g.recalling() {
		port.ProposeOnce(g.node, g.bound(g.memento.Longest), nil)
	}
	if outstanding := g.outstanding(); outstanding != g.saved && g.memento.Save != nil {
		g.saved = outstanding
		g.memento.Save(outstanding)
	}
	length, recorded := g.holder.length, state.SiteLeases.Longest
	if state.Version < ledger.Version6 { // so the site can go back to the earlier release
		length = min(length, max(recorded, version5Lease))
	}
	if leads && g.bounding == 0 && (length > recorded || g.released()) {
		g.bounding = length
		g.node.Propose(g.bound(length), func(error) { g.bounding = 0 })
	}
}
