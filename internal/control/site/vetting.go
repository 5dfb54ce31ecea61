package site

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// A copy of a standby is its blocks, its checkpoint and its layers (R5). A writer sees to the blocks.
// Before it has a peer listed, the keeper asks what each node has of the rest, and has the peer fetch what it lacks.

const (
	vetPatience = 500 * time.Millisecond

	// comingFor is how long a request for a cutover shows that the desktop is alive.
	comingFor = 5 * time.Second

	// retryBorrowing follows a failure, which may have come after most of a disk was copied.
	retryBorrowing = 10 * time.Second
)

type (
	// AskKept asks a node what it has of a standby besides the blocks.
	AskKept struct {
		Desktop, ID string
		Round       uint64
	}

	// Kept answers it.
	Kept struct {
		AskKept
		Manifest manifest `cbor:",omitzero"`
		Layers   bool     `cbor:",omitempty"`
		Failed   bool     `cbor:",omitempty"` // it has lately tried to borrow a checkpoint, and could not
	}

	// Borrow tells a node which checkpoint to get, and from whom.
	Borrow struct {
		Desktop, ID string
		Manifest    manifest
		Lenders     []cluster.Node
	}
)

// manifest returns that of the node's checkpoint, or nil if it has none.
func (k Kept) manifest() *manifest {
	if k.Manifest.Checkpoint.Epoch == 0 {
		return nil
	}
	return &k.Manifest
}

// dispatchStandby takes the messages among a standby's nodes.
func (a *Agent) dispatchStandby(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Checkpoint:
		a.checkpointCame(msg)
	case AskKept:
		if d := a.desktops[msg.Desktop]; d != nil && d.standsBy(msg.ID) && d.checkpoints.loaded {
			kept := Kept{AskKept: msg, Failed: a.now() < d.checkpoints.borrowAgain}
			if kept.Layers = a.cfg.HasLayers == nil || a.cfg.HasLayers(d.record.Spec.Layers); d.checkpoints.kept != nil {
				kept.Manifest = *d.checkpoints.kept
			}
			a.Send(from, kept)
		}
	case Kept:
		if d := a.desktops[msg.Desktop]; d != nil && d.checkpoints.vetting != nil {
			d.checkpoints.vetting.heard(from, msg)
		}
	case Borrow:
		if d := a.desktops[msg.Desktop]; d != nil && d.standsBy(msg.ID) {
			d.obtain(msg.Manifest, msg.Lenders)
		}
	case AskPart:
		a.lend(from, msg)
	case Part:
		if d := a.desktops[msg.Desktop]; d != nil && d.checkpoints.borrowing != nil {
			d.checkpoints.borrowing.came(from, msg)
		}
	}
}

// standsBy reports whether this node has a replica of the standby of the desktop with that ID, and is meant to.
func (d *desktop) standsBy(id string) bool {
	rec := d.record
	return d.replica != nil && d.replicaID == id && rec.Spec.ID == id && rec.Presence == ledger.Away && slices.Contains(rec.Copies(), d.agent.cfg.Self.Node)
}

// obtain starts to get a checkpoint, unless this is a bad time. The keeper asks again.
func (d *desktop) obtain(m manifest, lenders []cluster.Node) {
	switch k := &d.checkpoints; {
	case k.busy || !k.loaded || k.mark != nil || k.kept.covers(&m):
	case d.replica.Holds(m.Checkpoint.Root) && m.DiskBytes <= d.diskBytes: // which takes no space
		k.wanted, k.mark = &m.Checkpoint, new(d.replica.Store().Mark())
		d.reconcile()
	case d.agent.now() >= k.borrowAgain && d.agent.loans.borrowing < maxBorrowing:
		d.borrow(m, lenders, func(err error) {
			if err != nil && !errors.Is(err, ledger.ErrStale) {
				k.borrowAgain = d.agent.now().Add(retryBorrowing)
				d.log.Warn("cannot copy the standby's checkpoint from another node yet", "error", err)
			}
		})
	}
}

// A vetting is one round of a keeper's questions.
type vetting struct {
	*desktop
	question AskKept
	peer     replica.Peer
	awaited  []cluster.Node
	answers  map[cluster.Node]Kept
	done     func(fit bool)
}

// listWhole is list, but first makes sure that a standby's peer has more than the blocks.
func (d *desktop) listWhole(p replica.Peer, done func()) {
	if !d.agent.ledger.KeepsWhole(d.record) {
		d.list(p, done)
		return
	}
	term := d.record.Term
	v := &vetting{desktop: d, question: AskKept{d.name, d.replicaID, d.agent.cfg.Rand.Uint64()}, peer: p, answers: map[cluster.Node]Kept{}, done: func(fit bool) {
		if fit && d.record.Term == term {
			d.list(p, done)
		} else {
			done()
		}
	}}
	d.checkpoints.vetting = v
	for _, node := range d.record.Copies() {
		if health := d.agent.ledger.Nodes[node].Health; health == ledger.Up || health == ledger.Sick {
			v.awaited = append(v.awaited, node)
			d.agent.Send(node, v.question)
		}
	}
	d.agent.cfg.Loop.After(vetPatience, v.end)
}

func (v *vetting) heard(from cluster.Node, kept Kept) {
	if kept.AskKept != v.question {
		return
	}
	v.answers[from] = kept
	if v.awaited = slices.DeleteFunc(v.awaited, func(n cluster.Node) bool { return n == from }); len(v.awaited) == 0 {
		v.end()
	}
}

func (v *vetting) end() {
	if done := v.done; done != nil {
		v.done = nil
		done(v.judge())
	}
}

// judge reports whether the peer may be listed. If it lacks a checkpoint, it is told where to get one.
func (v *vetting) judge() bool {
	node, leaving := v.peer.Member.Node, v.peer.Replaces
	own, answered := v.answers[node]
	best, lenders := v.best()
	replacing := leaving != node && leaving != ""
	switch {
	case !answered:
		return false
	case !replacing && (own.manifest() != nil || own.Failed): // no copy is given up for it
		return true
	case !own.manifest().covers(best):
		v.agent.Send(node, Borrow{v.name, v.question.ID, *best, lenders})
		return false
	case !replacing:
		return true
	}
	// The node that it replaces may have the only copy of either.
	old, heard := v.answers[leaving]
	if heard {
		return own.Layers || !old.Layers
	}
	state := v.agent.ledger
	if state.Nodes[leaving].Health == ledger.Up && !state.Failing(leaving) {
		return false
	}
	coming := v.asked.epoch != 0 && v.agent.now().Sub(v.asked.since) < comingFor // so it is not lost, and its move waits for a third replica
	return best != nil && own.Layers || coming || state.LockedOut(leaving) || state.Removing(leaving)
}

// best returns the latest checkpoint that any node has, and the nodes that have its disk.
func (v *vetting) best() (best *manifest, lenders []cluster.Node) {
	nodes := slices.Sorted(maps.Keys(v.answers))
	for _, node := range nodes {
		if m := v.answers[node].manifest(); m != nil && (best == nil || m.compare(best) > 0) {
			best = m
		}
	}
	return best, slices.DeleteFunc(nodes, func(node cluster.Node) bool {
		m := v.answers[node].manifest()
		return m == nil || m.Checkpoint.Root != best.Checkpoint.Root
	})
}

func (m *manifest) compare(other *manifest) int {
	return cmp.Or(cmp.Compare(m.Checkpoint.Epoch, other.Checkpoint.Epoch), m.Checkpoint.At.Compare(other.Checkpoint.At))
}

// covers reports whether a node that has m has no need of the other. Either may be nil.
func (m *manifest) covers(other *manifest) bool {
	return other == nil || m != nil && (m.Checkpoint.Root == other.Checkpoint.Root || m.compare(other) >= 0)
}
