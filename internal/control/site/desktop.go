package site

import (
	"log/slog"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const retryProposal = 200 * time.Millisecond

// A desktop is this node's part in one desktop.
type desktop struct {
	agent  *Agent
	name   string
	log    *slog.Logger
	alarm  *loop.Alarm
	record *ledger.Desktop // as of the last reconcile

	held *copies.Holding

	age
	host
	boot
	stall
	holdup
	sounding
	room
	disk      diskQueue
	doze      doze
	departure *Departure
	arrival   *arrival
	asked     request
	toldMoved clock.Time
	rebuffs   rebuffs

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
		d.held = a.folders.Hold(name, holdingPort{d})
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
		d.again, d.record = false, d.agent.ledger.Desktop(d.name)
		d.syncMark()
		d.held.Follow(d.record)
		d.syncDeparture()
		d.syncArrival()
		d.syncMachine()
		d.held.SyncReplica()
		d.syncAge()
		d.held.SyncCheckpoint()
		d.syncWriter()
		d.syncDoze()
		d.syncBoot()
		d.syncDisk()
	}
	d.reconciling = false
	d.enlist()
	if r := d.held.Replica(); r != nil && r.Err() != nil && !r.Damaged() {
		d.agent.failing[d.name] = r.Err()
	} else {
		delete(d.agent.failing, d.name)
	}
	hosted := d.record.HostedBy(d.agent.cfg.Self) // its waits are timed even while its replica is closed, which a disk that hangs may never end (X8)
	if !hosted && d.held.Replica() == nil && d.machine == nil && d.blank == nil && d.retiring == nil && d.departure == nil && d.arrival == nil {
		delete(d.agent.desktops, d.name)
		d.held.End()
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

func (d *desktop) openReplica(dir, spillDir, markPath string) *replica.Replica {
	return replica.Open(replica.Config{
		Desktop: d.name, Pages: page.Count(d.record.Spec.DiskBytes), FS: d.agent.cfg.FS, Dir: dir,
		Loop: d.agent.cfg.Loop, Log: d.log, Send: d.agent.Send, Copies: &d.agent.copying, Tidying: &d.agent.tidying, Changed: d.reconcile, Frozen: d.sealedOff,
		Spills: &d.agent.spills, SpillDir: spillDir, MarkPath: markPath, Prereads: d.agent.cfg.Prereads, AwaitTurn: d.awaitTurn,
		Running: func() bool { return d.record.Started }, Cutover: func() bool { return d.record.Attempt != nil },
		Storing: d.agent.cfg.Storing, Unlist: d.unlist, Dispensable: d.dispensable, Spared: d.spared,
		Hosted:  d.record.HostedBy(d.agent.cfg.Self) || d.record.Attempt.Inbound() && d.record.Attempt.To == d.agent.cfg.Self.Node,
		Marked:  d.marked(),
		Excuses: func() bool { return !d.othersLive() },
		Room:    &d.agent.diskRoom, Resident: func() bool { return d.record.Presence == ledger.Resident },
		Moving: d.awaited,
		Feeds: func(term store.Term) bool {
			return d.record.Presence == ledger.Away && (d.record.Attempt == nil || term.Epoch < d.record.Attempt.Epoch)
		},
		Leaving: func() bool { return d.departure != nil && d.departure.frozen },
		MayWrite: func(m cluster.Member, term store.Term) bool {
			return d.held.Fits() && !d.held.AwaitsLabel() && d.record.MayWrite(m, term)
		},
		Forfeited: func(rot store.RotError) bool { return d.record.Forfeited && d.record.Rot == rot },
		Others: func() []cluster.Node {
			return slices.DeleteFunc(d.record.Copies(), func(n cluster.Node) bool { return n == d.agent.cfg.Self.Node })
		},
	})
}

// sealedOff reports whether the replica must stay as it was at the pause, for a process that has yet to end.
func (d *desktop) sealedOff() bool { return d.retiring != nil && d.record.Presence != ledger.Resident }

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
	if term, _, ok := d.role(); ok && d.held.Replica() != nil && d.held.Replica().Writer() != nil && d.held.Replica().Writer().Term() == term {
		return d.held.Replica().Writer()
	}
	return nil
}

func (d *desktop) syncWriter() {
	if d.held.Replica() == nil {
		return
	}
	term, standby, ok := d.role()
	if d.writer() == nil {
		d.held.Replica().Resign()
		if !ok || !d.held.Replica().Usable() || !d.held.Fits() || d.record.HostedBy(d.agent.cfg.Self) && !d.fitToHost() {
			return
		}
		d.held.Replica().Lead(replica.Role{Term: term, Branch: d.agent.ledger.BranchOf(term), Standby: standby, List: d.held.List}, func(err error) {
			if err == nil {
				d.opened, d.disk.acknowledged = term, store.Position{Term: term, Seq: 1}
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
		if a := rec.Attempt; a.Inbound() && !slices.Contains(ledger.NodesOf(a.Replicas), node) {
			p.Slow = true
		}
		if p.Listed = slices.Contains(listed, p.Member); node == rec.Joining {
			p.Replaces = rec.Leaving
		}
		peers = append(peers, p)
	}
	return peers
}

// attempted takes a message for one of this node's parties to an attempt.
func (a *Agent) attempted(from cluster.Member, msg handoff.Message) {
	id := msg.Attempt()
	d := a.desktops[id.Desktop]
	if _, ok := msg.(handoff.Release); ok && from.Node.Site() != a.site() {
		// Peers cast no vote in a closed attempt, so a source that still waits for one gets the verdict instead.
		if moved, settled := a.ledger.Desktop(id.Desktop).Verdict(id.Epoch); settled && (!moved || d == nil || d.tellsMoved()) {
			a.inquired(from.Node, handoff.Inquiry{ID: id})
		}
	}
	if d == nil {
		return
	}
	if p := d.departure; p != nil && p.source != nil && p.epoch == id.Epoch {
		p.receive(from, msg)
	}
	if v := d.arrival; v != nil && v.epoch == id.Epoch && v.party != nil {
		v.receive(from, msg)
	} else if prepare, ok := msg.(handoff.Prepare); ok && from.Node.Site() != a.site() {
		d.accept(from, prepare)
	}
	d.reconcile()
}
