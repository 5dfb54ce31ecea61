package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A refresh is all of copying ahead in one message: it finds the standby's keeper, and gives it a disk and its checkpoint.
type refresh struct {
	ledger.Keep
	disk       []store.Block
	checkpoint ledger.Checkpoint
}

// copyAhead has the desktop's host try once to give a site a checkpoint. One that must wait for witnesses is sent at the first two tries after they have covered it.
func (d *desktop) copyAhead(to cluster.Site) { d.sendCheckpoint(to, false) }

// copyDisk is copyAhead by the sender of the disk alone. That goes on beside a move and after a deletion, and has the copy's age recorded.
func (d *desktop) copyDisk(to cluster.Site) { d.sendCheckpoint(to, true) }

func (d *desktop) sendCheckpoint(to cluster.Site, diskOnly bool) {
	n := d.w.byName[d.record.Host.Node]
	if n == nil || !n.serving() || n.site == to {
		return
	}
	host, way := n.daemon, aheadTo{d, to}
	host.post(func() {
		rec, r := host.agent.State().Desktop(d.name), host.agent.Replica(d.name)
		switch {
		case !host.agent.Current() || host.agent.Hosting(d.name).Epoch != rec.Epoch || rec.Spec.ID != d.id || r == nil || !r.Usable():
		case rec.Held || rec.RollingBack() || !rec.Started:
		case diskOnly && rec.Attempt != nil, !diskOnly && (rec.Pending() != nil || rec.Deletion != nil):
		case !slices.Contains(rec.Standbys, to) && diskOnly:
			host.agent.SpreadDisk(d.name, to, func(error) {})
		case !slices.Contains(rec.Standbys, to):
			host.agent.Spread(d.name, to, func(error) {})
		case host.covering[way] != nil:
			host.covering[way]()
		default:
			disk, err := read(r)
			tree := r.Store().Tree() // which lacks the writes that are only staged
			if err == nil && !slices.ContainsFunc(disk, func(b store.Block) bool { return tree.Get(b.Number) != b.Hash }) {
				c := host.agent.Copies().Moment(d.name, host.Wall())
				c.Root = tree.Root()
				host.agent.Snapshots().Checkpointing(d.name)
				host.sendCovered(way, refresh{ledger.Keep{Sighting: rec.Sighting(), Spec: rec.Spec, DiskOnly: diskOnly}, disk, c})
			}
		}
	})
}

type aheadTo struct {
	d    *desktop
	site cluster.Site
}

func (d *daemon) sendCovered(way aheadTo, m refresh) {
	send := func() {
		for _, keeper := range way.d.w.roster.Nodes(way.site) {
			d.send(keeper, m)
		}
	}
	if !d.agent.Directory().HasWitnesses() {
		send()
		return
	}
	if d.covering == nil {
		d.covering = map[aheadTo]func(){}
	}
	d.covering[way] = func() {}
	d.agent.Directory().Cover(func(covered bool) {
		if delete(d.covering, way); covered {
			tries := 0
			d.covering[way] = func() {
				if tries++; tries == 2 { // the first may only find a keeper
					delete(d.covering, way)
				}
				send()
			}
		}
	})
}

func (m refresh) arrive(at *daemon, from cluster.Node) {
	rec := at.agent.State().Desktop(m.Name)
	switch r := at.receiver(m.Name); {
	case !at.agent.Current() || rec.Epoch > m.Epoch || r.feeding || r.sealed:
	case rec.Epoch < m.Epoch || rec.Host.Node == "", m.DiskOnly && (rec.Fed < m.Epoch || rec.Revoked):
		at.agent.Propose(m.Keep, nil)
	case rec.Spec.ID == m.ID:
		r.feed(rec.Term, m.disk, func() {
			if at.agent.KeepCheckpoint(m.Name, rec.Term, m.checkpoint); m.DiskOnly {
				m.confirm(at, from, roundTries)
			}
		})
	}
}

// confirm tells the host once the keeper's checkpoint is durable.
func (m refresh) confirm(at *daemon, host cluster.Node, tries int) {
	if c, ok := at.agent.Copies().Checkpoint(m.Name, m.ID); ok && !c.At.Before(m.checkpoint.At) {
		at.send(host, renewed{Name: m.Name, Epoch: m.Epoch, Offsite: ledger.Offsite{Site: at.site, At: m.checkpoint.At}})
	} else if tries > 0 {
		at.After(deltaRepeat, func() { m.confirm(at, host, tries-1) })
	}
}

// renewed answers a refresh of the disk alone.
type renewed ledger.OffsiteNote

func (m renewed) arrive(at *daemon, _ cluster.Node) {
	at.agent.Propose(ledger.NoteOffsite{Notes: []ledger.OffsiteNote{ledger.OffsiteNote(m)}}, nil)
}

// errIfNoCheckpoint names a node of a site that has no checkpoint from the given time or later.
func (d *desktop) errIfNoCheckpoint(at cluster.Site, since time.Time) error {
	for _, n := range d.w.site(at) {
		if c, ok := n.daemon.agent.Copies().Checkpoint(d.name, d.id); !ok || c.At.Before(since) {
			return fmt.Errorf("%s has no new checkpoint of %s", n, d.name)
		}
	}
	return nil
}
