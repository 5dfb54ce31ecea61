package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// Leftovers are asked about less and less often, between these bounds.
const declareEvery, declareAtLeastEvery = time.Second, time.Minute

// The messages by which a copy comes to be listed with its desktop (N9).
type (
	// Declare tells a desktop's site that the sender's has a copy of it.
	Declare struct{ Name, ID string }

	// Declared confirms that its ledger has that.
	Declared Declare
)

// leftovers are the copies here that their desktops' deletions may not reach: those that are set aside, and standbys that a restore has brought back.
// Each is declared to its desktop's site, or erased if the desktop has been. Every node keeps the list, and the leader asks.
type leftovers struct {
	node    *port.Node
	alarm   *loop.Alarm
	search  uint64
	awaited int // sites, when the standbys were last looked at
	began   clock.Time
	turn    int

	aside, pending map[Declare]bool
}

func (l *leftovers) follow() {
	state := l.node.State()
	if state.Unconfirmed() {
		l.awaited = -1
		return
	}
	for _, copies := range state.Asides {
		for _, c := range copies {
			if of := (Declare{c.Name, c.ID}); !l.aside[of] && state.Desktop(c.Name).Presence != ledger.Resident {
				l.aside[of] = true
				l.add(of)
			}
		}
	}
	if l.awaited != len(state.Directory.Awaited) {
		l.awaited = len(state.Directory.Awaited)
		for name, d := range state.Desktops {
			if d.Unpurged() {
				l.add(Declare{name, d.Spec.ID})
			}
		}
	}
}

func (l *leftovers) add(c Declare) {
	if len(l.pending) == 0 {
		l.search = l.node.Rand.Uint64() | 1
	}
	l.pending[c], l.began = true, l.node.Now()
	l.alarm.In(declareEvery)
}

func (l *leftovers) ask() {
	if len(l.pending) == 0 {
		return
	}
	l.alarm.In(min(max(l.node.Now().Sub(l.began)/8, declareEvery), declareAtLeastEvery))
	if l.node.Joined() == 0 || !l.node.Leading() {
		return
	}
	all := slices.SortedFunc(maps.Keys(l.pending), func(a, b Declare) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	for range min(len(all), maxMustered) {
		l.turn++
		c := all[l.turn%len(all)]
		for _, site := range l.node.State().Registrars(c.Name) {
			l.node.SendSite(site, l.node.Rand.IntN(1<<16), Locate{Search: l.search, Seeker: l.node.Self.Node, Name: c.Name, Copy: c.ID})
		}
	}
}

func (l *leftovers) located(found Located) {
	of, state := Declare{found.Name, found.ID}, l.node.State()
	switch {
	case state.Unconfirmed():
	case found.Grave.Sole && l.aside[Declare{found.Name, found.Grave.ID}] && !state.Knows(found.Name, found.Grave.Epoch):
		port.ProposeOnce(l.node, ledger.Learn{Sighting: found.Grave}, nil)
	case l.pending[of] && found.Node != "" && found.Site != state.Site:
		l.node.Send(found.Node, of)
	case l.pending[of] && found.Sole && !state.Knows(found.Name, found.Epoch):
		port.ProposeOnce(l.node, ledger.Learn{Sighting: found.Sighting}, nil)
	case found.Final, l.pending[of] && found.Node != "", !l.pending[of] && found.Grants: // the desktop is here, lost or gone, so there is nobody to tell
		maps.DeleteFunc(l.pending, func(c Declare, _ bool) bool { return c.Name == found.Name })
	}
}

func (d *Directory) declared(from cluster.Node, c Declare) {
	port.ProposeOnce(d.node, ledger.Enlist{Name: c.Name, ID: c.ID, Site: from.Site()}, func(err error) {
		if err == nil {
			d.node.Send(from, Declared(c))
		}
	})
}
