package site

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	retryProposal = 200 * time.Millisecond
	retryRemoval  = time.Second
	sweepEvery    = 10 * time.Second

	// spillsSince is the version of the ledger from which no node can go back to a release that ignores spills.
	spillsSince = 2
)

// A desktop is this node's part in one desktop.
type desktop struct {
	agent  *Agent
	name   string
	log    *slog.Logger
	alarm  *loop.Alarm
	record *ledger.Desktop // as of the last reconcile

	replica   *replica.Replica
	replicaID string // the Spec.ID that it belongs to
	diskBytes int64  // the DiskBytes that it was opened with
	unlisted  bool   // the ledger has been told that it is damaged
	label     *Label // that its folder has been given
	age

	host
	boot
	stall
	holdup
	sounding
	room
	disk        diskQueue
	departure   *Departure
	checkpoints checkpoints
	arrival     *arrival
	asked       request
	rebuffs     rebuffs

	enlisted    bool // among the agent's lessees
	proposing   bool // a command of propose is in flight, or has just been refused
	reconciling bool
	again       bool
}

func (a *Agent) desktop(name string) *desktop {
	d := a.desktops[name]
	if d == nil {
		d = &desktop{agent: a, name: name, log: a.cfg.Log.With("desktop", name), record: a.ledger.Desktop(name)}
		d.alarm = loop.NewAlarm(a.cfg.Loop, d.reconcile)
		a.desktops[name] = d
	}
	return d
}

// reconcile brings the node into line with the ledger, and does whatever is due.
// It may be called at any time, also by what it calls.
func (d *desktop) reconcile() {
	if d.again = true; d.reconciling || d.agent.joined == 0 || d.agent.desktops[d.name] != d {
		return
	}
	for d.reconciling = true; d.again; {
		was := d.record
		d.again, d.record = false, d.agent.ledger.Desktop(d.name)
		d.syncMark()
		d.noteDeparture(was)
		d.syncDeparture()
		d.syncArrival()
		d.syncMachine()
		d.syncReplica()
		d.syncLabel()
		d.syncAge()
		d.syncCheckpoint()
		d.syncWriter()
		d.syncBoot()
		d.syncDisk()
	}
	d.reconciling = false
	d.enlist()
	if r := d.replica; r != nil && r.Err() != nil && !r.Damaged() {
		d.agent.failing[d.name] = r.Err()
	} else {
		delete(d.agent.failing, d.name)
	}
	if d.replica == nil && d.machine == nil && d.blank == nil && d.retiring == nil && d.departure == nil && d.arrival == nil {
		delete(d.agent.desktops, d.name)
	}
}

// propose submits c unless an earlier one is in flight. The caller asks again for as long as it sees the need.
func (d *desktop) propose(c ledger.Command) { d.proposeThen(c, func() {}) }

// proposeThen is propose, and calls applied if c is known to have been.
func (d *desktop) proposeThen(c ledger.Command, applied func()) {
	if d.proposing {
		return
	}
	d.proposing = true
	d.agent.Propose(c, func(err error) {
		var wait time.Duration
		if err != nil {
			wait = retryProposal
		} else {
			applied()
		}
		d.agent.cfg.Loop.After(wait, func() {
			d.proposing = false
			d.reconcile()
		})
	})
}

// Dir returns the folder of all that this node stores for a desktop. It is removed with the replica.
func (a *Agent) Dir(name, id string) string { return path.Join(a.desktopsDir(), Folder(name, id)) }

func (a *Agent) spillDir(dir string) string { return path.Join(a.cfg.SpillDir, path.Base(dir)) }

// Folder names a folder for one desktop's data.
func Folder(name, id string) string { return name + "." + id }

// SplitFolder undoes Folder.
func SplitFolder(folder string) (name, id string) {
	dot := max(strings.LastIndexByte(folder, '.'), 0)
	return folder[:dot], strings.TrimPrefix(folder[dot:], ".")
}

func (d *desktop) syncReplica() {
	rec := d.record
	wanted := slices.Contains(rec.Copies(), d.agent.cfg.Self.Node)
	switch {
	case d.replica == nil:
		if wanted && !d.agent.removing[d.agent.Dir(d.name, rec.Spec.ID)] {
			d.openReplica()
		}
	case d.spoiltStandby():
		d.emptyStandby()
	case d.replica.Damaged() && wanted && !d.unlisted: // even if it is not listed, since a listing may be on its way
		r := d.replica
		d.proposeThen(ledger.Unlist{Name: d.name}, func() { d.unlisted = d.replica == r })
	case d.checkpoints.busy:
	case d.replica.Damaged() || (!wanted || d.replicaID != rec.Spec.ID) && d.retiring == nil:
		r, dir, doubt := d.replica, d.agent.Dir(d.name, d.replicaID), ledger.Damaged
		if !wanted || d.replicaID != rec.Spec.ID {
			doubt = d.agent.ledger.Doubts(d.agent.cfg.Self.Node, d.name, d.replicaID)
		}
		d.replica, d.unlisted, d.label, d.checkpoints, d.agent.removing[dir] = nil, false, nil, checkpoints{}, true
		d.again = true
		r.Close(func() { d.agent.remove(rec, dir, doubt) })
	case d.diskBytes != rec.Spec.DiskBytes && d.retiring == nil: // it has grown, and is opened again
		r, dir := d.replica, d.agent.Dir(d.name, d.replicaID)
		d.replica, d.agent.removing[dir] = nil, true
		id := d.replicaID
		r.Close(func() { d.agent.reopen(d.name, id) })
	}
}

// reopen follows work on a folder whose replica was closed for it. The ledger may have given the copy up meanwhile.
func (a *Agent) reopen(name, id string) {
	rec, dir := a.ledger.Desktop(name), a.Dir(name, id)
	if rec.Spec.ID != id || !slices.Contains(rec.Copies(), a.cfg.Self.Node) {
		a.remove(rec, dir, a.ledger.Doubts(a.cfg.Self.Node, name, id))
		return
	}
	delete(a.removing, dir)
	a.desktop(name).reconcile()
}

func (d *desktop) openReplica() {
	d.replicaID, d.diskBytes = d.record.Spec.ID, d.record.Spec.DiskBytes
	d.replica = replica.Open(replica.Config{
		Desktop: d.name, Pages: page.Count(d.record.Spec.DiskBytes), FS: d.agent.cfg.FS, Dir: path.Join(d.agent.Dir(d.name, d.replicaID), "disk"),
		Loop: d.agent.cfg.Loop, Log: d.log, Send: d.agent.Send, Copies: &d.agent.copies, Tidying: &d.agent.tidying, Changed: d.reconcile, Frozen: d.sealedOff,
		Spills: &d.agent.spills, SpillDir: d.agent.spillDir(d.agent.Dir(d.name, d.replicaID)), MarkPath: d.agent.markPath(d.agent.Dir(d.name, d.replicaID)),
		Unlist: func(done func(error)) { d.agent.Propose(ledger.Unlist{Name: d.name}, done) }, Dispensable: d.dispensable,
		Hosted:  d.record.HostedBy(d.agent.cfg.Self) || d.record.Attempt.Inbound() && d.record.Attempt.To == d.agent.cfg.Self.Node,
		Marked:  d.marked(),
		Excuses: func() bool { return d.agent.ledger.Guarded() && !d.othersLive() },
		Room:    &d.agent.diskRoom, Resident: func() bool { return d.record.Presence == ledger.Resident },
		Leaving:  func() bool { return d.departure != nil && d.departure.frozen },
		MaySpill: func() bool { return d.agent.ledger.Version >= spillsSince },
		MayWrite: func(m cluster.Member, term store.Term) bool {
			return d.replicaFits() && d.record.MayWrite(m, term)
		},
		Forfeited: func(rot store.RotError) bool { return d.record.Forfeited && d.record.Rot == rot },
		Others: func() []cluster.Node {
			return slices.DeleteFunc(d.record.Copies(), func(n cluster.Node) bool { return n == d.agent.cfg.Self.Node })
		},
	})
}

// replicaFits reports whether the replica was opened for the desktop, and the size of disk, that the record now has.
func (d *desktop) replicaFits() bool {
	return d.replicaID == d.record.Spec.ID && d.diskBytes == d.record.Spec.DiskBytes
}

// sealedOff reports whether the replica must stay as it was at the pause, for a process that has yet to end.
func (d *desktop) sealedOff() bool { return d.retiring != nil && d.record.Presence != ledger.Resident }

// remove deletes a desktop's folder, or with a doubt sets it aside, however long that takes. The record is its name's.
// The replica in it is closed, and no other opens there meanwhile.
func (a *Agent) remove(rec *ledger.Desktop, dir string, doubt ledger.Doubt) {
	var moved *asideCopy
	var err error
	a.removing[dir] = true
	a.cfg.Loop.Go(func() {
		if doubt == "" && a.holdsLater(rec, dir) {
			doubt = ledger.Later
		}
		if doubt == "" {
			err = a.removeFolder(dir)
		} else {
			moved, err = a.asides.move(dir, doubt, rec)
		}
	}, func() {
		if moved != nil {
			a.asides.add(*moved)
		}
		if err != nil {
			a.cfg.Log.Error("cannot remove a replica", "desktop", rec.Name, "error", err)
			a.cfg.Loop.After(retryRemoval, func() { a.remove(rec, dir, doubt) })
			return
		}
		delete(a.removing, dir)
		a.desktop(rec.Name).reconcile()
	})
}

// removeFolder blocks.
func (a *Agent) removeFolder(dir string) error {
	if err := cmp.Or(a.forget(dir), store.Remove(a.cfg.FS, path.Join(dir, "disk"))); err != nil {
		return err
	}
	return cmp.Or(a.cfg.FS.RemoveAll(dir), a.cfg.FS.MkdirAll(a.desktopsDir()), a.cfg.FS.SyncDir(a.desktopsDir()))
}

// sweep removes the folders that the ledger gave up while this node was away, and sets aside the others that it does not want (D7).
// It is repeated, since a restore may bring some back under a running daemon.
func (a *Agent) sweep() {
	var folders []string
	var err error
	a.cfg.Loop.Go(func() { folders, err = a.cfg.FS.List(a.desktopsDir()) }, func() {
		if a.joined == 0 {
			return
		}
		if a.swept && !a.Current() {
			folders = nil
		}
		again := err != nil && !errors.Is(err, fs.ErrNotExist)
		a.swept = a.swept || !again
		for _, folder := range folders {
			name, id := SplitFolder(folder)
			dir := path.Join(a.desktopsDir(), folder)
			if d := a.desktops[name]; name != "" && !a.removing[dir] && (d == nil || d.replica == nil || d.replicaID != id) {
				if doubt := a.ledger.Doubts(a.cfg.Self.Node, name, id); doubt == "" && a.ledger.Directory.Review.Round != 0 && !a.ledger.Ended(name, id) {
					again = true // the record may prove to be older than the folder
				} else {
					a.remove(a.ledger.Desktop(name), dir, doubt)
				}
			}
		}
		if again {
			a.cfg.Loop.After(retryRemoval, a.sweep)
		} else {
			a.cfg.Loop.After(sweepEvery, a.sweep)
		}
	})
}

// role returns the term in which this node should be the disk's writer, if it should.
func (d *desktop) role() (term store.Term, standby, ok bool) {
	switch rec := d.record; {
	case d.arrived():
		term = rec.Attempt.Term()
	case rec.HostedBy(d.agent.cfg.Self):
		term = rec.Term
	case rec.KeptBy(d.agent.cfg.Self) && !d.sealedOff():
		term, standby = rec.Term, true
	default:
		return term, false, false
	}
	// A daemon never goes on in its predecessor's term: peers may hold writes of it that this disk lacks.
	term.Index = max(term.Index, d.agent.joined)
	return term, standby, true
}

// writer returns the replica's writer if it is of the term that this node should write in.
func (d *desktop) writer() *replica.Writer {
	if term, _, ok := d.role(); ok && d.replica != nil && d.replica.Writer() != nil && d.replica.Writer().Term() == term {
		return d.replica.Writer()
	}
	return nil
}

func (d *desktop) syncWriter() {
	if d.replica == nil {
		return
	}
	term, standby, ok := d.role()
	if d.writer() == nil {
		d.replica.Resign()
		if !ok || !d.replica.Usable() || !d.replicaFits() || d.record.HostedBy(d.agent.cfg.Self) && !d.fitToHost() {
			return
		}
		d.replica.Lead(replica.Role{Term: term, Standby: standby, List: d.listWhole}, func(err error) {
			if err == nil {
				d.opened = term
				d.reconcile()
			}
		})
	}
	if w := d.writer(); w != nil {
		w.SetPeers(d.peers())
	}
}

func (d *desktop) peers() []replica.Peer {
	rec := d.record
	nodes, listed := rec.Copies(), rec.Replicas
	if d.arrived() && rec.Presence != ledger.Resident {
		nodes, listed = ledger.NodesOf(rec.Attempt.Replicas), rec.Attempt.Replicas
	}
	// A node that has been given up is not probed for each of its copies, unless no other could acknowledge a write.
	served := slices.ContainsFunc(listed, func(m cluster.Member) bool {
		return m != d.agent.cfg.Self && d.agent.ledger.Live(m) && !slices.Contains(rec.Shunned, m.Node)
	})
	var peers []replica.Peer
	for _, node := range nodes {
		n := d.agent.ledger.Nodes[node]
		if node == d.agent.cfg.Self.Node || n.Health == ledger.Lost || n.Health == ledger.Gone && served || n.Health != ledger.Up && rec.KeptBy(d.agent.cfg.Self) && !d.arrived() {
			continue
		}
		p := replica.Peer{Member: d.agent.ledger.Member(node), Joined: n.Joined, Unlistings: rec.Unlistings, Slow: d.agent.ledger.Ailing(node), Replaces: node}
		if p.Listed = slices.Contains(listed, p.Member); node == rec.Joining {
			p.Replaces = rec.Leaving
		}
		peers = append(peers, p)
	}
	return peers
}

func (d *desktop) list(p replica.Peer, done func()) {
	if d.record.Attempt != nil {
		d.agent.cfg.Loop.After(0, done)
		return
	}
	c := ledger.List{Name: d.name, Term: d.record.Term, Unlistings: p.Unlistings, Member: p.Member, Replaces: p.Replaces}
	d.agent.Propose(c, func(error) { done() })
}

// attempted takes a message for one of this node's parties to an attempt.
func (a *Agent) attempted(from cluster.Member, msg handoff.Message) {
	id := msg.Attempt()
	if _, ok := msg.(handoff.Release); ok && from.Node.Site() != a.site() {
		// Peers cast no vote in a closed attempt, so a source that still waits for one gets the verdict instead.
		if _, settled := a.ledger.Desktop(id.Desktop).Verdict(id.Epoch); settled {
			a.inquired(from.Node, handoff.Inquiry{ID: id})
		}
	}
	d := a.desktops[id.Desktop]
	if d == nil {
		return
	}
	if p := d.departure; p != nil && p.source != nil && p.epoch == id.Epoch {
		p.source.Receive(a.now(), from, msg)
	}
	if v := d.arrival; v != nil && v.epoch == id.Epoch && v.party != nil {
		v.receive(from, msg)
	} else if prepare, ok := msg.(handoff.Prepare); ok && from.Node.Site() != a.site() {
		d.accept(from, prepare)
	}
	d.reconcile()
}
