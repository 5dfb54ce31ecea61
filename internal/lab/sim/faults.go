package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A fault lasts until it is healed, which may be done more than once.
type fault struct {
	w    *world
	name string
	undo []func()
}

// begin records a fault that touches the given nodes, and that undo ends.
func (w *world) begin(name string, undo func(), touched ...*node) *fault {
	w.logf("FAULT", "%s", name)
	f := &fault{w: w, name: name, undo: []func(){undo}}
	for _, n := range touched {
		f.undo = append(f.undo, n.afflict())
	}
	w.faults = append(w.faults, f)
	return f
}

func (f *fault) heal() {
	i := slices.Index(f.w.faults, f)
	if i < 0 {
		return
	}
	f.w.logf("HEAL", "%s", f.name)
	f.w.faults = slices.Delete(f.w.faults, i, i+1)
	for _, undo := range f.undo {
		undo()
	}
}

func (w *world) heal() {
	for len(w.faults) > 0 {
		w.faults[0].heal()
	}
}

// crash cuts the machine's power.
func (n *node) crash() *fault {
	defer n.powerOff()
	return n.w.begin(fmt.Sprintf("%s crashes", n), n.powerOn, n)
}

// crashDaemon kills the daemon, and leaves the desktops' processes.
func (n *node) crashDaemon() *fault {
	defer n.killDaemon()
	return n.w.begin(fmt.Sprintf("the daemon of %s crashes", n), n.startDaemon, n)
}

// shutDown stops the daemon as a service manager would, and then begins a fault: a crash stands for the machine's reboot.
func (n *node) shutDown(then func() *fault) *fault {
	var next *fault
	d, healed := n.daemon, false
	f := n.w.begin(fmt.Sprintf("%s is shut down", n), func() {
		if healed = true; next != nil {
			next.heal()
		}
	}, n)
	if d != nil {
		d.post(func() {
			if healed {
				return
			}
			d.agent.TakeLeave(func() {
				n.w.after(0, func() {
					if next = then(); healed {
						next.heal()
					}
				})
			})
		})
	}
	return f
}

// pause stops the machine with all its processes.
func (n *node) pause() *fault {
	defer n.freeze(true)
	return n.w.begin(fmt.Sprintf("%s is paused", n), func() { n.freeze(false) }, n)
}

// pauseDaemon stops only the daemon.
func (n *node) pauseDaemon() *fault {
	d := n.daemon
	if d != nil {
		d.stopped = true
	}
	return n.w.begin(fmt.Sprintf("the daemon of %s is paused", n), func() {
		if d != nil {
			d.stopped = false
			d.catchUp()
		}
	}, n)
}

// A direction says which way a cut loses messages, as seen from the nodes that it names first.
type direction uint8

const (
	outward direction = 1 << iota
	inward
	bothWays = outward | inward
)

func (d direction) String() string {
	return [...]string{outward: "outward", inward: "inward", bothWays: "both ways"}[d]
}

// within matches nodes by their name or their site's. The empty name matches all.
func within(name string) func(*node) bool {
	return func(n *node) bool { return name == "" || string(n.name) == name || string(n.site) == name }
}

// cut parts a node or a site from another, or with an empty name from all else.
func (w *world) cut(near, far string, way direction) *fault {
	isNear, isFar := within(near), within(far)
	crosses := func(a, b *node) bool { return isNear(a) && !isNear(b) && isFar(b) }
	undo := w.net.sever(func(from, to *node) bool {
		return way&outward != 0 && crosses(from, to) || way&inward != 0 && crosses(to, from)
	})
	name := fmt.Sprintf("%s is cut from %q, %v", near, far, way)
	if strings.Contains(near, "/") {
		touched := []*node{w.byName[cluster.Node(near)]}
		if n := w.byName[cluster.Node(far)]; n != nil {
			touched = append(touched, n)
		}
		return w.begin(name, undo, touched...)
	}
	f := w.begin(name, undo)
	if far == "" || len(w.sites) < 3 {
		w.net.isolations++
		f.undo = append(f.undo, func() { w.net.isolations-- })
		for _, d := range w.desktops {
			d.pathsLost()
		}
	}
	return f
}

// unplug parts the node from all others.
func (n *node) unplug() *fault { return n.w.cut(string(n.name), "", bothWays) }

// loseLane loses all that the node sends inside its site on one lane, as when one connection hangs and the others work.
func (n *node) loseLane(lost lane) *fault {
	w, began := n.w, n.w.now
	remove := w.net.listen(func(p packet) bool { return p.from.Node == n.name && p.to.site == n.site && laneOf(p.msg) == lost })
	return w.begin(fmt.Sprintf("%s loses its %v lane", n, lost), func() {
		remove()
		for _, d := range w.desktops {
			if lost == bulk && d.owner == n { // it keeps its lease, and its writes wait for as long as this lasts (X3)
				d.limit = max(d.limit, w.now-began+recovery)
			}
		}
	}, n)
}
