package sim

import (
	"encoding/binary"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A receiver that has heard nothing for this long discards its standby.
const standbyLife = 1500 * time.Millisecond

// A receiver keeps the standby of a desktop that may move to its daemon.
type receiver struct {
	*daemon
	name    string
	heard   time.Duration
	feeding bool
	bedding bool
	sealed  bool     // the agent has the image
	spare   *process // which an attempt that stayed gave back
}

func (d *daemon) receiver(name string) *receiver {
	r := d.receivers[name]
	if r == nil {
		r = &receiver{daemon: d, name: name, heard: d.w.now}
		d.receivers[name] = r
		if !d.w.keepStandbys {
			d.After(standbyLife, r.expire)
		}
	}
	return r
}

func (r *receiver) expire() {
	switch rec := r.agent.State().Desktop(r.name); {
	case r.sealed || r.w.now-r.heard < standbyLife:
	case rec.Presence == ledger.Away && rec.Host.Node == r.node.name:
		r.agent.Propose(ledger.Discard{Name: r.name, Term: rec.Term}, nil)
	default:
		if delete(r.receivers, r.name); r.spare != nil {
			r.spare.Kill()
		}
		return
	}
	r.After(standbyLife/4, r.expire)
}

func (o offer) arrive(at *daemon, from cluster.Node) {
	if !at.agent.Current() {
		return
	}
	at.agent.Directory().Greeted(from, o.Sighting)
	at.agent.Propose(ledger.Keep(o), func(err error) {
		// The keeper stays for as long as the node that the move names is being filled. A real receiver has the sender ask again too.
		if rec := at.agent.State().Desktop(o.Name); err == nil && (o.On == "" || o.On == rec.Host.Node) {
			at.send(from, keeper{o.Name, rec.Host.Node, rec.Term})
		}
	})
}

func (m round) arrive(at *daemon, from cluster.Node) {
	r := at.receiver(m.name)
	r.heard = at.w.now
	finish := func() {
		if m.epoch != 0 {
			r.verify(m, from.Site() == at.site)
		} else if m.save == page.Absent || r.bed(m) {
			at.send(from, converged{m.name})
		}
	}
	switch {
	case r.feeding || r.sealed:
	case from.Site() == at.site: // the disk comes by replication
		finish()
	default:
		r.feed(m.term, m.disk, finish)
	}
}

// feed calls done if the standby that this node keeps in the term comes to have the disk.
func (r *receiver) feed(term store.Term, disk []store.Block, done func()) {
	standby := r.agent.Standby(r.name, term)
	if standby == nil {
		return
	}
	var changed []store.Block
	for _, b := range disk {
		if standby.Tree().Get(b.Number) != b.Hash {
			changed = append(changed, b)
		}
	}
	r.feeding = true
	r.agent.Feed(r.name, term, changed, func(err error) {
		if r.feeding = false; err == nil {
			done()
		}
	})
}

func (r *receiver) verify(m round, local bool) {
	rec, disk := r.agent.State().Desktop(r.name), r.agent.Replica(r.name)
	if a := rec.Attempt; a == nil || a.Epoch != m.epoch || disk == nil || local && disk.Tree().Root() != m.root {
		return
	}
	image := &site.Image{Report: ledger.Report{Source: checksums(m.memory, m.root), Destination: checksums(m.memory, disk.Tree().Root())}}
	image.Report.Checked, image.Report.Freeze = !r.w.unchecked, r.w.longestSave
	if r.w.warmsUp {
		image.Warmed = func() clock.Time { return 0 }
	}
	if m.memory != 0 {
		if r.spare == nil || r.spare.exited || r.spare.desktop.id != rec.Spec.ID {
			r.replaceSpare(rec)
		}
		r.spare.memory, image.Machine = m.memory, r.spare
	}
	image.Settled = func(moved bool) {
		if r.sealed = false; moved && image.Machine != nil {
			r.spare = nil
		} else if r.w.keepStandbys && r.spare != nil { // nothing else would end it
			r.spare.Kill()
		}
	}
	r.sealed = true
	if err := r.agent.Verified(r.name, m.epoch, image); err != nil {
		r.w.logf(r.node, "the image is refused: %v", err)
		image.Settled(false)
	}
}

func (r *receiver) replaceSpare(rec *ledger.Desktop) {
	if r.spare != nil {
		r.spare.Kill()
	}
	r.spare = r.spawn(r.name, rec.Spec)
}

func checksums(memory uint64, disk page.Hash) ledger.Checksums {
	sums := ledger.Checksums{Disk: disk}
	binary.BigEndian.PutUint64(sums.Memory[:], memory)
	return sums
}
