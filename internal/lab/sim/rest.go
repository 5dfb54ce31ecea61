package sim

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

const (
	restWithin = 30 * time.Second
	restPoll   = 100 * time.Millisecond

	// silence outlasts the longest wait between a task's repeats.
	silence = 2200 * time.Millisecond
)

// await lets time pass until check finds nothing wrong.
func (w *world) await(limit time.Duration, check func() error) {
	end := w.now + limit
	for err := check(); err != nil; err = check() {
		if w.now >= end {
			w.failf("C5: after %v, %w", limit, err)
		}
		w.run(restPoll)
		w.checkErasures()
	}
}

// rest heals every fault, and waits until all is repaired and every order carried out. The limits then apply afresh.
func (w *world) rest() {
	w.heal()
	w.await(restWithin, w.unrest)
	w.logf("world", "at rest")
	w.stormy = false
	w.noteRepairs()
	for _, d := range w.desktops {
		d.limit, d.unrecorded = handoff.MaxFreeze, 0
	}
}

// finish rests, and then checks that nothing is left behind: no process, no folder and no task.
func (w *world) finish() {
	w.rest()
	for _, d := range w.desktops {
		d.idle = true
	}
	spoke, last := w.now, packet{}
	defer w.net.listen(func(p packet) bool {
		switch p.msg.(type) {
		case consensus.Raft, site.Heartbeat, health.Ping, health.Pong, logbook.Entered, directory.Lost:
		default:
			if !renewsLease(p.msg) && !w.byName[p.from.Node].trouble.marooned {
				spoke, last = w.now, p
			}
		}
		return false
	})()
	w.await(restWithin, func() error {
		if w.now-spoke < silence {
			return fmt.Errorf("%s still sends %T to %s", last.from.Node, last.msg, last.to)
		}
		return errors.Join(w.unrest(), w.litter())
	})
}

// present returns the nodes that an operator has not written off.
func (w *world) present() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.trouble.declaredLost })
}

// unrest names something that is still to be repaired or carried out, if there is any.
func (w *world) unrest() error {
	if slices.ContainsFunc(w.orders, func(o *order) bool { return !o.done }) {
		return errors.New("an operator still waits for an answer")
	}
	if w.now < w.net.lastStraggler {
		return errors.New("a delayed message is still on its way")
	}
	for _, n := range w.present() {
		if err := n.unrest(); err != nil {
			return fmt.Errorf("%s: %w", n, err)
		}
	}
	for _, d := range w.desktops {
		if err := d.unrest(); err != nil {
			return fmt.Errorf("desktop %s (%s) %w", d.name, d.id, err)
		}
	}
	return nil
}

func (n *node) unrest() error {
	if !n.serving() {
		return errors.New("it has not joined, or has no lease")
	}
	agent := n.daemon.agent
	state := agent.State()
	if err := agent.DiskError(); err != nil {
		return err
	}
	for _, peer := range n.w.nodes {
		if y := n.daemon.ways[peer]; y != nil && y.detoured() {
			return fmt.Errorf("it still reaches %s through a third node", peer)
		}
	}
	if len(state.Claims) > 0 {
		return errors.New("a name is still claimed")
	}
	if len(state.Erasures) > 0 {
		return errors.New("a copy still waits to be erased")
	}
	if names := state.Withheld(); len(names) > 0 {
		return fmt.Errorf("%v wait for its witnesses", names)
	}
	if len(state.Directory.Awaited) > 0 {
		return fmt.Errorf("its name sync waits for %v", state.Directory.Awaited)
	}
	for _, peer := range n.w.site(n.site) {
		if !peer.trouble.declaredLost && !state.Live(cluster.Member{Node: peer.name, Incarnation: peer.incarnation}) {
			return fmt.Errorf("%s is not up in its ledger", peer)
		}
	}
	for _, name := range state.Names() {
		rec := state.Desktop(name)
		if n.orphaned(name) {
			return fmt.Errorf("it still uses files of %s that have been put back", name)
		}
		if rec.Attempt != nil || len(rec.Owed)+len(rec.Tell) > 0 {
			return fmt.Errorf("%s has an attempt open, or news to send", name)
		}
		if d := n.w.byID[rec.Spec.ID]; rec.Presence == ledger.Resident && (!d.exists() || d.record.Site != n.site) {
			return fmt.Errorf("%s is resident here, and is deleted or elsewhere", name)
		}
	}
	return nil
}

func (d *desktop) unrest() error {
	rec, p := d.record, d.running()
	switch {
	case !d.exists() && p != nil:
		return errors.New("runs, and does not exist")
	case !d.exists():
		return nil
	case rec.Deletion != nil && rec.Deletion.Until.Before(wall(d.w.now+restWithin/3)):
		return errors.New("is due to be erased")
	case !rec.Started || rec.Stopped != (p == nil):
		return errors.New("is not running or stopped as it should be")
	case d.unrecorded != 0 && !slices.ContainsFunc(rec.Stalls, func(s ledger.Stall) bool { return s.Ended.After(wall(d.unrecorded)) && s.Cause != "" }):
		return fmt.Errorf("has no record of its stop at %v", d.unrecorded)
	case rec.Rotten():
		return errors.New("has a block of which no good copy is known")
	case rec.Pending() != nil:
		return errors.New("has not arrived")
	case p != nil && (p.epoch != rec.Epoch || !d.idle && d.reader != p):
		return errors.New("has not read its disk in its epoch")
	case p != nil && slices.ContainsFunc(p.requests, func(r *request) bool { return d.w.now-r.began > restPoll }):
		return errors.New("waits for its disk")
	}
	return errors.Join(d.w.unreplicated(rec), d.w.unbedded(rec))
}

// unreplicated says why a disk is not on as many listed replicas, all in step, as its site has room for.
func (w *world) unreplicated(rec *ledger.Desktop) error {
	host := w.byName[rec.Host.Node]
	if host == nil || !host.serving() || host.daemon.agent.Replica(rec.Name) == nil {
		return errors.New("has no host")
	}
	var writer *replica.Writer
	if writer = host.daemon.agent.Replica(rec.Name).Writer(); writer == nil {
		return errors.New("has no writer")
	}
	good := append(writer.InStep(), host.daemon.self)
	good = slices.DeleteFunc(good, func(m cluster.Member) bool {
		return !slices.Contains(rec.Replicas, m) || !w.byName[m.Node].on || w.byName[m.Node].incarnation != m.Incarnation
	})
	room := slices.DeleteFunc(w.site(rec.Site), func(n *node) bool { return n.trouble.declaredLost })
	if len(good) < min(ledger.Replication, len(room)) || rec.Joining != "" {
		return fmt.Errorf("has only the replicas %v in step, of %v", good, rec.Replicas)
	}
	return nil
}

// litter names a process, a folder or a disk's content that should not be there.
func (w *world) litter() error {
	spared := map[*desktop]cluster.Site{}
	for _, n := range w.present() {
		for _, p := range n.guests {
			if p != p.desktop.running() {
				return fmt.Errorf("a process is left: %v", p)
			}
		}
		if err := n.straySave(); err != nil {
			return err
		}
		var want []string
		for _, d := range w.desktops {
			if aside := n.aside(d); len(aside) > len(d.yielded[n.site]) && !w.doubtful {
				return fmt.Errorf("%s has set %v aside", n, aside)
			}
			if d.exists() && slices.Contains(d.record.Copies(), n.name) {
				want = append(want, path.Base(n.daemon.agent.Copies().Dir(d.name, d.id)))
				if err := d.audit(n); err != nil {
					return fmt.Errorf("the copy of %s on %s: %w", d.name, n, err)
				}
			} else if kept := n.daemon.agent.State().Desktop(d.name); d.exists() && kept.Spec.ID == d.id && kept.DiskOnly && slices.Contains(kept.Copies(), n.name) {
				if other := spared[d]; d.record.Deletion != nil && other != "" && other != n.site {
					return fmt.Errorf("%s is deleted, and has off-site copies at both %s and %s", d.name, other, n.site)
				}
				spared[d] = n.site
				want = append(want, path.Base(n.daemon.agent.Copies().Dir(d.name, d.id))) // a deletion has spared it as the off-site copy
			}
		}
		slices.Sort(want)
		if got, err := n.fs.List(path.Join(dataDir, "desktops")); err != nil && !errors.Is(err, fs.ErrNotExist) || !slices.Equal(got, want) {
			return errors.Join(err, fmt.Errorf("%s has the folders %v, and needs %v", n, got, want))
		}
	}
	return nil
}

// audit checks that a replica holds every acknowledged write.
func (d *desktop) audit(n *node) error {
	r := n.daemon.agent.Replica(d.name)
	if r == nil {
		return errors.New("it is not open")
	}
	content, err := read(r)
	if d.atRisk && err == nil && d.running() == nil {
		d.disk, d.atRisk = historyOf(content), false
	}
	for i := 0; i < len(content) && err == nil; i++ {
		err = d.disk.read(i, content[i])
	}
	return err
}
