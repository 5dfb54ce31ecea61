package sim

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// A way runs the product's detour.Finder for one daemon and one other node.
type way struct {
	*detour.Finder
	from  *daemon
	to    *node
	alarm *loop.Alarm
}

// tell gives some news to the daemon's finder for a node, and returns the third node that it then chooses, or nil.
func (d *daemon) tell(to *node, news func(*detour.Finder, clock.Time)) *node {
	if !d.w.detours {
		return nil
	}
	y := d.ways[to]
	if y == nil {
		y = &way{Finder: detour.NewFinder(d.known, d.name, to.name), from: d, to: to}
		y.alarm, d.ways[to] = loop.NewAlarm(d, y.knock), y
	}
	was, _ := y.Via()
	news(y.Finder, d.Now())
	if y.Due() != detour.Never {
		y.alarm.By(y.Due())
	}
	via, _ := y.Via()
	if via != was {
		d.w.logf(d.node, "reaches %s through %q", to, via)
	}
	return d.w.byName[via]
}

func (y *way) detoured() bool {
	via, _ := y.Via()
	return via != detour.Direct
}

func (y *way) knock() {
	y.from.tell(y.to, func(f *detour.Finder, now clock.Time) {
		if now >= f.Due() {
			for _, via := range f.Knock(now) {
				y.knockBy(via)
			}
		}
	})
}

func (y *way) knockBy(via cluster.Node) {
	net, third := &y.from.w.net, y.from.w.byName[via]
	if net.blocked(y.from.node, y.to) || net.blocked(y.to, y.from.node) {
		if third != nil && third.site != y.from.site && third.site != y.to.site {
			return // a cut leaves no way round
		}
	}
	answered := func() {
		y.from.tell(y.to, func(f *detour.Finder, now clock.Time) {
			if port := f.Answered(now, via); port != 0 { // no simulated cut tells TCP from UDP
				f.Connected(now, via, port)
			}
		})
	}
	net.through(y.from.node, third, y.to, nil, func() {
		peer := y.to.daemon
		if peer == nil {
			return
		}
		peer.call(func() {
			if third != nil {
				peer.tell(y.from.node, (*detour.Finder).Sought)
			}
			net.through(y.to, third, y.from.node, nil, func() { y.from.call(answered, &y.from.messages) })
		}, &peer.messages)
	})
}

// through carries a datagram by way of a third node, unless that is nil.
func (n *network) through(from, third, to *node, msg any, arrive func()) {
	if third == nil {
		n.hop(from, to, msg, arrive)
		return
	}
	n.hop(from, third, msg, func() {
		if third.awake() {
			n.hop(third, to, msg, arrive)
		}
	})
}

// cutPath parts a node from the nodes that far matches. Unlike cut, it leaves what goes through a third node alone.
func (n *node) cutPath(name string, far func(*node) bool, way direction, touched ...*node) *fault {
	undo := n.w.net.severIn(&n.w.net.paths, func(from, to *node) bool {
		return way&outward != 0 && from == n && far(to) || way&inward != 0 && to == n && far(from)
	})
	return n.w.begin(fmt.Sprintf("%s has no path to %s, %v", n, name, way), undo, touched...)
}

// loseWAN leaves the node its LAN.
func (n *node) loseWAN(way direction, touched ...*node) *fault {
	return n.cutPath("other sites", func(far *node) bool { return far.site != n.site }, way, touched...)
}

// loseNeighbour leaves both nodes all their other paths.
func (n *node) loseNeighbour(other *node, way direction, touched ...*node) *fault {
	return n.cutPath(other.String(), func(far *node) bool { return far == other }, way, touched...)
}

// partSites parts two sites, and leaves them their paths to the others.
func (w *world) partSites(near, far cluster.Site, way direction) *fault {
	if len(w.sites) < 3 {
		return w.cut(string(near), string(far), way)
	}
	crosses := func(a, b *node) bool { return near != far && a.site == near && b.site == far }
	undo := w.net.severIn(&w.net.paths, func(from, to *node) bool {
		return way&outward != 0 && crosses(from, to) || way&inward != 0 && crosses(to, from)
	})
	return w.begin(fmt.Sprintf("%s has no path to %s, %v", near, far, way), undo)
}
