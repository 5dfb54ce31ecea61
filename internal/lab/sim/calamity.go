package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// calamity is a round that only an operator can end. The operator's orders come late and more than once, while
// desktops move and are copied ahead, and nodes and whole sites fall silent. Only what a plan has named may be lost.
func (w *world) calamity() {
	w.logf("world", "a calamity begins")
	w.run(standbyLife) // in which the last receivers end
	w.keepStandbys = true
	for _, d := range w.desktops {
		d.idle = false
	}
	defer w.net.listen(w.noteMoment)()
	at := w.anySite()
	if d := w.named(pick(w, names...)); d != nil && w.chance(0.7) {
		at = d.record.Site
	}
	w.stormy = true
	w.meanwhile(w.between(time.Second, 3*time.Second), nil, func() {})
	switch {
	case len(w.site(at)) == 5 && w.chance(0.5):
		w.loseMajority(at)
	case w.chance(0.5):
		w.loseSite(at)
	default:
		w.losePower(at)
	}
	w.rest()
	w.run(time.Second) // for the last refresh
	for _, n := range w.present() {
		for _, name := range n.daemon.agent.State().Names() {
			if rec := n.daemon.agent.State().Desktop(name); rec.Presence == ledger.Away && len(rec.Replicas) > 0 {
				n.daemon.post(func() { n.daemon.agent.Propose(ledger.Discard{Name: name, Term: rec.Term}, nil) })
			}
		}
	}
}

// meanwhile lets time pass in which desktops move and are copied ahead, the nodes are hindered, and the operator acts again and again.
func (w *world) meanwhile(length time.Duration, nodes []*node, operate func()) {
	for end := w.now + length; w.now < end; w.run(w.between(0, 600*time.Millisecond)) {
		if d := w.named(pick(w, names...)); d != nil && w.chance(0.2) {
			d.moveAway()
		}
		for _, d := range w.desktops {
			if d.exists() {
				to := w.anySite()
				d.copyAhead(to)
				w.after(w.between(0, 300*time.Millisecond), func() { d.copyAhead(to) })
			}
		}
		if len(nodes) > 0 && w.chance(0.15) {
			w.hinder(nodes)
		}
		operate()
	}
}

// moveAway asks for a move to another site. It names no node, since the model of the transfer never gives up on one that is lost.
func (d *desktop) moveAway() {
	if to := cluster.Node(d.anywhere()).Site(); to != d.record.Site {
		d.move(string(to))
	}
}

// hinder brings a short fault upon one of the nodes, or upon its site's link.
func (w *world) hinder(nodes []*node) {
	n := pick(w, nodes...)
	f := pick(w, n.pause, n.pauseDaemon, n.crashDaemon, n.unplug,
		func() *fault { return n.slowDisk(time.Second) },
		func() *fault { return w.cut(string(n.site), "", bothWays) })()
	w.after(w.between(0, 3*time.Second), f.heal)
}

// inMove calls strike in the middle of a cutover, if one comes about soon, or else without.
func (w *world) inMove(at cluster.Site, strike func()) {
	reached := false
	defer w.when(pick(w, steps...), func(packet) { reached = true })()
	if d := w.named(pick(w, names...)); d != nil && d.record.Site == at {
		d.moveAway()
	} else if d != nil {
		d.move(string(at))
	}
	for end := w.now + time.Second; !reached && w.now < end; {
		w.step()
	}
	w.run(pick(w, 0, w.between(0, maxRoundTrip)))
	strike()
}

// late gives a node a command, perhaps after a while.
func (w *world) late(n *node, c ledger.Command) {
	w.after(pick(w, 0, 0, w.between(0, 5*time.Second)), func() {
		if d := n.daemon; d != nil {
			w.logf("op", "%T %+v at %s", c, c, n)
			d.post(func() { d.agent.Propose(c, nil) })
		}
	})
}

func others(nodes []*node, but ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(but, n) })
}

// losePower cuts a site's power. One machine stays off for any time, and a site that can spare it may declare it lost. No write may be lost.
func (w *world) losePower(at cluster.Site) {
	missing := pick(w, w.site(at)...)
	survivors, declare := others(w.site(at), missing), len(w.site(at)) > cluster.MinNodes && w.chance(0.5)
	w.inMove(at, func() {
		for _, n := range survivors {
			w.after(w.between(0, 2*time.Second), n.crash().heal)
		}
		w.after(w.between(time.Second, 15*time.Second), missing.crash().heal)
	})
	w.awaited, missing.trouble.declaredLost = missing, declare
	w.meanwhile(12*time.Second, others(w.nodes, missing), func() {
		w.recoverWithout(missing)
		if n := pick(w, survivors...); declare && n.serving() && !missing.on && w.chance(0.2) {
			w.late(n, ledger.LoseSilentNode{Node: missing.name, Look: n.daemon.agent.Look()})
		}
	})
	w.run(5 * time.Second) // for the last late order
	w.heal()
	w.await(restWithin, func() error {
		if i := slices.IndexFunc(survivors, func(n *node) bool { return !n.serving() }); i >= 0 {
			w.recoverWithout(missing)
			return errors.New("a survivor of the power cut does not serve")
		}
		return nil
	})
	w.run(time.Second)
	missing.trouble.declaredLost = survivors[0].daemon.agent.State().LockedOut(missing.name)
}

// writeOffNodes switches nodes off for good.
func (w *world) writeOffNodes(nodes ...*node) {
	for _, n := range nodes {
		n.trouble.declaredLost = true
		n.crash()
		w.faults = w.faults[:len(w.faults)-1]
	}
}

// loseMajority ends two voters of a site of five. Desktops that had two replicas on them may lose writes, as the plan says.
func (w *world) loseMajority(at cluster.Site) {
	w.rest()
	w.stormy, w.doubtful = true, true
	nodes := w.site(at)
	voters := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !nodes[0].daemon.agent.Votes(n.name) })
	gone := others(voters, pick(w, voters...))[:2]
	for _, d := range w.desktops {
		d.exposed = d.exists() && d.record.WritableBy([]cluster.Node{gone[0].name, gone[1].name})
	}
	w.writeOffNodes(gone...)
	w.meanwhile(10*time.Second, w.present(), func() { w.recoverWithout(gone...) })
	w.heal()
	w.await(restWithin, func() error {
		w.recoverWithout(gone...)
		return w.unrest()
	})
}
