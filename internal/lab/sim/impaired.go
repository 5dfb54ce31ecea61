package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// arrivesWithin allows for finding a detour, and for a few attempts.
const arrivesWithin = 8 * time.Second

// repair restarts the node's daemon, and keeps its replicas from catching up, as behind the repair of many large disks.
func (n *node) repair() *fault {
	n.crashDaemon().heal()
	remove := n.w.net.listen(func(p packet) bool {
		_, copies := p.msg.(replica.Append)
		return copies && p.to == n
	})
	return n.w.begin(fmt.Sprintf("%s is being repaired", n), remove, n)
}

func (n *node) anyNeighbour() *node {
	return pick(n.w, slices.DeleteFunc(n.w.site(n.site), func(other *node) bool { return other == n })...)
}

// impairedRound moves a desktop to and fro while one node is off the WAN, has lost a neighbour or is being repaired.
// Each move must arrive. A cut counts as no fault at any node, so it excuses no stop and no reboot.
func (w *world) impairedRound() {
	// A node that is still on probation from an earlier round would be a second impairment, beside which no move pauses.
	w.until("no node is ailing", time.Minute, func() bool {
		return !slices.ContainsFunc(w.present(), func(n *node) bool { return n.serving() && n.daemon.agent.State().Ailing(n.name) })
	})
	d := w.named(names[0])
	if d == nil || d.running() == nil {
		return
	}
	home, away := d.record.Site, w.anySite()
	for away == home {
		away = w.anySite()
	}
	n, way := pick(w, w.site(pick(w, home, away))...), pick(w, bothWays, outward, inward)
	repairing := !w.detours || w.chance(0.3)
	var f *fault
	switch {
	case repairing:
		f = n.repair()
	case w.chance(0.5):
		f = n.loseWAN(way)
	default:
		f = n.loseNeighbour(n.anyNeighbour(), way)
	}
	defer f.heal()
	w.run(pick(w, 0, w.between(0, time.Second), w.between(0, 2*w.failoverAfter)))
	for range 3 {
		to := string(pick(w, home, away))
		if named := pick(w, w.site(pick(w, home, away))...); w.chance(0.5) && (!repairing || named != n && named.site != d.record.Site) {
			to = named.String()                                  // but a move onto that node, or inside its site, needs it to have caught up
			if named.daemon.agent.State().Draining(named.name) { // since the last round's fault, so that the move would be refused
				to = string(named.site)
			}
		}
		o := d.move(to)
		w.until(fmt.Sprintf("%s arrives at %s while %s", d.name, to, f.name), arrivesWithin, func() bool {
			return o.done && d.record.Pending() == nil && d.record.Attempt == nil && d.running() != nil && within(to)(d.last.node)
		})
		w.run(w.between(0, time.Second))
	}
}
