package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	plans "github.com/driftdesk/driftdesk/internal/control/recovery"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A loss is the end of a site, and what the world needs to judge the desktops that go back because of it.
type loss struct {
	forgetful cluster.Site // goes on, but what a desktop did there has been given up

	site    cluster.Site
	moments map[page.Hash][]store.Block // the disks that desktops have had at a checkpoint or a pause
	pauses  map[string]round            // the latest last delta of each desktop towards each site, by both names
}

func (w *world) noteMoment(p packet) bool {
	l := &w.loss
	if l.moments == nil {
		l.moments, l.pauses = map[page.Hash][]store.Block{}, map[string]round{}
	}
	switch msg := p.msg.(type) {
	case refresh:
		l.moments[msg.checkpoint.Root] = msg.disk
	case round:
		if key := msg.name + string(p.from.Node.Site()); msg.epoch != 0 && msg.epoch >= l.pauses[key].epoch {
			l.moments[msg.root], l.pauses[key] = msg.disk, msg
		}
	}
	return false
}

// loseSite ends a site or only cuts it off, perhaps in a cutover. Each other site is told in its own time, and any standby may be asked to recover a desktop.
func (w *world) loseSite(lost cluster.Site) {
	recoverable := map[*desktop]bool{}
	w.inMove(lost, func() {
		w.loss.site, w.doubtful = lost, true
		if w.chance(0.5) {
			w.writeOffNodes(w.site(lost)...)
		} else {
			w.maroon(lost)
		}
		for _, d := range w.desktops {
			recoverable[d] = len(d.checkpointHolders()) > 0
		}
	})
	operate := func() {
		if n := pick(w, w.present()...); n.serving() {
			w.late(n, ledger.LoseSilentSite{Site: lost, Look: n.daemon.agent.Look()})
			for _, c := range n.leaves(lost) {
				w.late(n, c)
			}
		}
		for _, d := range w.desktops {
			d.recover()
		}
	}
	w.meanwhile(10*time.Second, w.present(), operate)
	w.heal()
	everywhere := func(limit time.Duration, what string, done func(*ledger.State) bool) {
		w.await(limit, func() error {
			operate()
			for _, n := range w.present() {
				if !n.serving() || !done(n.daemon.agent.State()) {
					return fmt.Errorf("%s has not %s of site %s", n, what, lost)
				}
			}
			return nil
		})
	}
	everywhere(restWithin, "recorded the loss", func(s *ledger.State) bool { return s.LostSites[lost] })
	if w.siteLease == week {
		w.writeOffNodes(slices.DeleteFunc(w.site(lost), func(n *node) bool { return !n.on })...)
		w.order(&order{site: pick(w, w.present()...).site, command: ledger.SwitchedOff{Site: lost}})
		everywhere(restWithin, "ended the lease", func(s *ledger.State) bool { return !s.LostMayRun() })
	}
	w.outwaitLeases()
	everywhere(restWithin, "settled the loss", func(s *ledger.State) bool { return !s.Settling() })
	w.await(restWithin, func() error {
		for _, d := range w.desktops {
			if !d.exists() || d.record.Site != lost {
				continue
			}
			if d.recover(); recoverable[d] || len(d.checkpointHolders()) > 0 || !d.discard() {
				return fmt.Errorf("desktop %s is still lost; it had a checkpoint: %t", d.name, recoverable[d])
			}
		}
		return nil
	})
	w.run(5 * time.Second) // for the last late order
}

// leaves returns the orders of an operator who accepts the plan for the desktops that the node's site has in doubt.
func (n *node) leaves(lost cluster.Site) []ledger.GiveUpCutover {
	state := n.daemon.agent.State()
	return plans.GiveUpCutovers(state, lost, plans.PlanStranded(state, plans.Stranded(state, lost), lost, plans.Sightings{}).Risks)
}

// maroon cuts sites off from the rest for good. They stay on, and reach each other.
func (w *world) maroon(sites ...cluster.Site) {
	w.logf("world", "%v are cut off for good", sites)
	w.net.sever(func(from, to *node) bool { return slices.Contains(sites, from.site) != slices.Contains(sites, to.site) })
	for _, n := range w.nodes {
		if slices.Contains(sites, n.site) {
			n.trouble.declaredLost, n.trouble.marooned = true, true
		}
	}
}

// outwaitLeases lets time pass until no ledger that has recorded a loss waits for that site's lease.
func (w *world) outwaitLeases() {
	w.await(cmp.Or(w.siteLease, defaultSiteLease)*6/5, func() error {
		for _, n := range w.present() {
			if !n.serving() || n.daemon.agent.State().LostMayRun() {
				return fmt.Errorf("%s still waits for a lost site's lease", n)
			}
		}
		return nil
	})
}

func (d *desktop) checkpointHolders() []*node {
	return slices.DeleteFunc(d.w.present(), func(n *node) bool {
		if n.daemon == nil {
			return true
		}
		_, kept := n.daemon.agent.Copies().Checkpoint(d.name, d.id)
		return !kept
	})
}

// sighted returns the desktop as the list of lost ones has it, and the sites that have a standby of it.
// The list leaves out any word that it has moved on, as does one that an operator read too early.
func (d *desktop) sighted() (latest ledger.Sighting, standbys []cluster.Site) {
	known := d.w.sightings([]cluster.Site{d.w.loss.site}, d.name)
	reports := slices.DeleteFunc(known.ByName[d.name], func(r plans.Report) bool { return r.ID != d.id })
	for _, r := range reports {
		standbys = append(standbys, r.Standbys...)
	}
	known.ByName = nil
	known.Add(slices.DeleteFunc(reports, func(r plans.Report) bool { return r.Site != d.w.loss.site })...)
	if lost := known.Lost(); len(lost) > 0 {
		latest = lost[0].Sighting()
	}
	return latest, standbys
}

// recover does as an operator who takes any checkpoint of a desktop that was seen at the lost site, whether or not it is still there.
func (d *desktop) recover() {
	w, holders := d.w, d.checkpointHolders()
	latest, standbys := d.sighted()
	if len(holders) == 0 || latest.Epoch == 0 || w.chance(0.5) {
		return
	}
	n := pick(w, holders...)
	agent := n.daemon.agent
	n.daemon.post(func() {
		c, _ := agent.Copies().Checkpoint(d.name, d.id)
		agent.Propose(agent.Copies().Adoption(latest), func(err error) {
			if err != nil {
				return
			}
			agent.Copies().RollBack(d.name, d.id, c.Root, true, func(r ledger.Recover, err error) {
				if r.Recovery.Standbys = standbys; err == nil {
					w.late(n, r)
				}
			})
		})
	})
}

// discard gives up a lost desktop that has no checkpoint, and reports whether the last of it has gone.
func (d *desktop) discard() bool {
	w := d.w
	latest, standbys := d.sighted()
	if d.givenUp = true; len(standbys) > 0 {
		w.late(pick(w, w.site(pick(w, standbys...))...), ledger.Recover{Sighting: latest, Recovery: ledger.Recovery{Discard: true, Standbys: standbys}})
	}
	d.deleted = !slices.ContainsFunc(w.present(), func(n *node) bool { return n.holds(d) })
	return d.deleted
}

// goesBack lets a desktop that was at the lost site go on from exactly its checkpoint, or from the pause in which it left for there.
func (d *desktop) goesBack(at *daemon) {
	l, rec := &d.w.loss, at.agent.State().Desktop(d.name)
	lost := cmp.Or(l.site, l.forgetful)
	if lost == "" || rec.Spec.ID != d.id || rec.Presence != ledger.Resident || rec.Site == lost || !d.exists() || d.record.Site != lost && (d.last == nil || d.last.node.site != lost) {
		return
	}
	switch latest := max(d.epoch, d.record.Epoch); {
	case rec.Revival.Epoch > latest:
		d.disk = historyOf(l.moments[rec.Revival.Root])
	case rec.Rebound.To > latest && latest > rec.Rebound.From:
		pause := l.pauses[d.name+string(rec.Site)]
		d.disk, d.memory = historyOf(pause.disk), pause.memory
	default:
		return
	}
	if p := d.running(); p != nil && p.node.site == lost {
		d.w.failf("C1: %s goes on at site %s, and %v still runs", d.name, rec.Site, p)
	}
	d.w.logf("world", "%s goes back", d.name)
	d.noteDisk()
	d.last, d.record, d.index, d.slumber = nil, rec, at.agent.State().Index, slumber{}
	d.followSleep()
}
