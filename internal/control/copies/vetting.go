package copies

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
func (f *Folders) dispatchStandby(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Checkpoint:
		f.checkpointCame(msg)
	case AskKept:
		if h := f.holdings[msg.Desktop]; h != nil && h.standsBy(msg.ID) && h.checkpoints.loaded {
			kept := Kept{AskKept: msg, Failed: f.node.Now() < h.checkpoints.borrowAgain}
			if kept.Layers = f.cfg.HasLayers == nil || f.cfg.HasLayers(h.record.Spec.Layers); h.checkpoints.kept != nil {
				kept.Manifest = *h.checkpoints.kept
			}
			f.node.Send(from, kept)
		}
	case Kept:
		f.secondCame(from, msg)
		if h := f.holdings[msg.Desktop]; h != nil && h.checkpoints.vetting != nil {
			h.checkpoints.vetting.heard(from, msg)
		}
	case Borrow:
		if h := f.holdings[msg.Desktop]; h != nil && h.standsBy(msg.ID) {
			h.obtain(msg.Manifest, msg.Lenders)
		}
	case AskPart:
		f.lend(from, msg)
	case Part:
		if h := f.holdings[msg.Desktop]; h != nil && h.checkpoints.borrowing != nil {
			h.checkpoints.borrowing.came(from, msg)
		}
	}
}

// standsBy reports whether this node has a replica of the standby of the desktop with that ID, and is meant to.
func (h *Holding) standsBy(id string) bool {
	rec := h.record
	return h.replica != nil && h.replicaID == id && rec.Spec.ID == id && rec.Presence == ledger.Away && slices.Contains(rec.Copies(), h.node.Self.Node)
}

// obtain starts to get a checkpoint, unless this is a bad time. The keeper asks again.
func (h *Holding) obtain(m manifest, lenders []cluster.Node) {
	switch k := &h.checkpoints; {
	case k.busy || !k.loaded || k.mark != nil || k.kept.covers(&m):
	case h.replica.Holds(m.Checkpoint.Root) && m.DiskBytes <= h.diskBytes: // which takes no space
		k.wanted, k.mark = &m.Checkpoint, new(h.replica.Store().Mark())
		h.desktop.Reconcile()
	case k.kept.undoneBy(m.Checkpoint):
		h.shelveCheckpoint()
	case h.node.Now() >= k.borrowAgain && h.folders.loans.borrowing < maxBorrowing:
		h.borrow(m, lenders, func(err error) {
			if err != nil && !errors.Is(err, ledger.ErrStale) {
				k.borrowAgain = h.node.Now().Add(retryBorrowing)
				h.log.Warn("cannot copy the standby's checkpoint from another node yet", "error", err)
			}
		})
	}
}

// A vetting is one round of a keeper's questions.
type vetting struct {
	*Holding
	question AskKept
	peer     replica.Peer
	awaited  []cluster.Node
	answers  map[cluster.Node]Kept
	done     func(fit bool)
}

// List has the ledger list a peer that the writer has brought up to date. It first makes sure that a standby's peer has more than the blocks.
func (h *Holding) List(p replica.Peer, done func()) {
	if !h.node.State().KeepsWhole(h.record) {
		h.list(p, done)
		return
	}
	term := h.record.Term
	v := &vetting{Holding: h, question: AskKept{h.name, h.replicaID, h.node.Rand.Uint64()}, peer: p, answers: map[cluster.Node]Kept{}, done: func(fit bool) {
		if fit && h.record.Term == term {
			h.list(p, done)
		} else {
			done()
		}
	}}
	h.checkpoints.vetting = v
	for _, node := range h.record.Copies() {
		if health := h.node.State().Nodes[node].Health; health == ledger.Up || health == ledger.Sick {
			v.awaited = append(v.awaited, node)
			h.node.Send(node, v.question)
		}
	}
	h.node.Loop.After(vetPatience, v.end)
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
		v.node.Send(node, Borrow{v.name, v.question.ID, *best, lenders})
		return false
	case !replacing:
		return true
	}
	// The node that it replaces may have the only copy of either.
	old, heard := v.answers[leaving]
	if heard {
		return own.Layers || !old.Layers
	}
	state := v.node.State()
	if state.Nodes[leaving].Health == ledger.Up && !state.Failing(leaving) {
		return false
	}
	since, asked := v.desktop.Asked()
	coming := asked && v.node.Now().Sub(since) < comingFor // so it is not lost, and its move waits for a third replica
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

func (h *Holding) list(p replica.Peer, done func()) {
	if h.record.Attempt != nil {
		h.node.Loop.After(0, done)
		return
	}
	c := ledger.List{Name: h.name, Term: h.record.Term, Unlistings: p.Unlistings, Member: p.Member, Replaces: p.Replaces}
	h.node.Propose(c, func(error) { done() })
}
