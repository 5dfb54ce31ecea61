package directory

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	musterEvery = time.Second
	maxMustered = 128 // at a time
)

// A muster asks the registrars, after a site has been lost, what became of each desktop of which this one has a standby (R2).
// The lost site will never tell of a move or an erasure, and the operator's command reaches only the sites that answer it.
// Every node keeps the list, and the leader asks.
type muster struct {
	node    *port.Node
	alarm   *loop.Alarm
	search  uint64
	lost    int // sites, when it began
	pending map[string]bool
	turn    int
}

func (m *muster) follow() {
	if m.lost == len(m.node.State().LostSites) {
		return
	}
	m.lost, m.search, m.pending = len(m.node.State().LostSites), m.node.Rand.Uint64()|1, map[string]bool{}
	for name, d := range m.node.State().Desktops {
		if d.Presence == ledger.Away && len(d.Replicas) > 0 {
			m.pending[name] = true
		}
	}
	m.alarm.In(musterEvery)
}

func (m *muster) ask() {
	if len(m.pending) == 0 || m.node.Joined() == 0 {
		return
	}
	m.alarm.In(musterEvery)
	if !m.node.Leading() {
		return
	}
	names := slices.Sorted(maps.Keys(m.pending))
	for range min(len(names), maxMustered) {
		m.turn++
		name := names[m.turn%len(names)]
		m.node.SendSite(m.node.State().Registrar(name), m.node.Rand.IntN(1<<16), Locate{Search: m.search, Seeker: m.node.Self.Node, Name: name})
	}
}

func (m *muster) answered(by cluster.Site, l Located) {
	if synced := l.Grants && l.View == m.node.State().Directory.View; !m.pending[l.Name] || by != m.node.State().Registrar(l.Name) || !synced {
		return
	}
	rec := m.node.State().Desktop(l.Name)
	if rec.Presence != ledger.Away || l.ID != rec.Spec.ID || l.Site == m.node.Site() || l.Epoch <= rec.Epoch {
		delete(m.pending, l.Name)
	} else if rec.Recovery == nil { // or it is asked for again, once that has been refused
		port.ProposeOnce(m.node, ledger.Learn{Sighting: l.Sighting}, nil)
	}
}
