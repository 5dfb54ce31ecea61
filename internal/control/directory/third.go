package directory

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	watchEvery = time.Second

	// silentAfter outlasts the time between a leader's renewals of a site lease, and two more tries.
	silentAfter = 15 * time.Second / 2
)

// A watch has the leader of one of three sites rely on one of the others while the third is silent (W5). It sends nothing itself.
type watch struct {
	node  *port.Node
	began clock.Time // to lead without a break, or zero
	heard map[cluster.Site]clock.Time
}

func newWatch(node *port.Node) *watch {
	w := &watch{node: node, heard: map[cluster.Site]clock.Time{}}
	node.Loop.After(watchEvery, w.look)
	return w
}

// Heard says that a site has answered this node.
func (d *Directory) Heard(site cluster.Site) { d.watch.heard[site] = d.node.Now() }

// look changes nothing while both are silent, since neither could confirm it.
func (w *watch) look() {
	w.node.Loop.After(watchEvery, w.look)
	state, now := w.node.State(), w.node.Now()
	others := state.OtherTwo()
	if others == nil || !w.node.Current() || !w.node.Leading() || state.Unconfirmed() {
		w.began = 0
		return
	} else if w.began == 0 {
		w.began = now
	}
	answering := slices.DeleteFunc(others, func(site cluster.Site) bool { return w.heard[site] == 0 || now.Sub(w.heard[site]) > silentAfter })
	switch only := state.Witnessing.Only; {
	case len(answering) == 2 && only != "":
		port.ProposeOnce(w.node, ledger.RelyOn{}, nil)
	case len(answering) == 1 && only != answering[0] && now.Sub(w.began) > silentAfter:
		port.ProposeOnce(w.node, ledger.RelyOn{Site: answering[0]}, nil)
	}
}
