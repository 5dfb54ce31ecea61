package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A source audits a desktop's memory after it has left, and so tells the site that now has the desktop.
// It also tells the name's registrars, which know where that is even if a site on the desktop's way is silent.

const mismatchHops = 4 // sites that pass the news on

type (
	// Mismatch carries the source's word, which sites pass on towards the desktop.
	Mismatch struct {
		ledger.Mismatch
		From cluster.Node
		Hops int
	}

	// MismatchHeard says that it is in the desktop's ledger, or that the desktop is no more.
	MismatchHeard struct{ ledger.Mismatch }
)

type mismatches struct {
	node       *port.Node
	sites, own *outbox.Outbox

	// unrecorded are those that this node has found, and its ledger has yet to record.
	unrecorded []ledger.Mismatch
}

// ReportMismatch has the desktop's site told, and calls recorded once that no longer depends on this daemon, or never will.
func (a *Agent) ReportMismatch(c ledger.Mismatch, recorded func()) {
	m := a.mismatches
	m.unrecorded = append(m.unrecorded, c)
	m.own.Post("mismatches", func() []outbox.Letter { return m.letters(m.unrecorded) })
	m.node.Propose(ledger.OweMismatch{Mismatch: c}, func(err error) {
		if err == nil {
			m.unrecorded = slices.DeleteFunc(m.unrecorded, c.Is)
		}
		recorded()
	})
}

func (m *mismatches) follow() {
	m.sites.Post("mismatches", func() []outbox.Letter { return m.letters(m.node.State().OwedMismatches) })
}

func (m *mismatches) letters(owed []ledger.Mismatch) (letters []outbox.Letter) {
	state := m.node.State()
	for _, c := range owed {
		for _, site := range slices.Compact(slices.Sorted(slices.Values(append(state.Registrars(c.Name), state.Desktop(c.Name).Site)))) {
			if !state.Vanished(site) {
				letters = append(letters, outbox.Letter{To: site, About: c, Message: Mismatch{Mismatch: c, From: m.node.Self.Node}})
			}
		}
	}
	return letters
}

func (m *mismatches) came(msg Mismatch) {
	state := m.node.State()
	confirm := func(err error) {
		if err == nil {
			m.node.Send(msg.From, MismatchHeard{msg.Mismatch})
		}
	}
	switch rec := state.Desktop(msg.Name); {
	case rec.Presence == ledger.Resident:
		port.ProposeOnce(m.node, msg.Mismatch, confirm)
	case state.Exists(rec):
		if msg.Hops++; msg.Hops <= mismatchHops {
			m.node.SendSite(rec.Site, m.node.Rand.IntN(1<<16), msg)
		}
	case m.node.Current() && state.Grants(msg.Name):
		confirm(nil)
	}
}

func (m *mismatches) heard(msg MismatchHeard) {
	if m.unrecorded = slices.DeleteFunc(m.unrecorded, msg.Is); slices.ContainsFunc(m.node.State().OwedMismatches, msg.Is) {
		port.ProposeOnce(m.node, ledger.MismatchDelivered(msg), nil)
	}
}

func (m *mismatches) receive(msg any) {
	switch msg := msg.(type) {
	case Mismatch:
		m.came(msg)
	case MismatchHeard:
		m.heard(msg)
	}
}
