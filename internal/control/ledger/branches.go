package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A site cannot tell a power cut from a restore, after which it uses its indexes and terms again.
// So each start of the whole site begins a branch of the ledger's lineage, by which a log or a replica from a history that was undone is known (L5, D10).

// branchID returns an ID for the branch that follows a tip. All nodes draw the same one, and no other history does.
func (t *txn) branchID(name string, tip lineage.ID) lineage.ID {
	sum := sha256.Sum256(fmt.Append(nil, t.daemon, t.now.UnixNano(), t.Index, tip, name))
	return lineage.ID(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// branch makes the present entry the first of a new branch of the ledger.
func (t *txn) branch() {
	fork := t.Lineage.Extend
	if t.Version < Version5 {
		fork = t.Lineage.Fork
	}
	if t.Version >= Version4 {
		t.Lineage, t.Branched = fork(t.branchID("", t.Lineage.Tip()), lineage.Index(t.Index-1)), t.now
	}
}

// beginLineages follows an upgrade to protocol version 4.
func (t *txn) beginLineages() {
	t.branch()
	t.editAll(func(d *Desktop) bool { return d.Presence == Resident || len(d.Replicas) > 0 || d.Attempt != nil }, func(d *Desktop) {
		d.Rooted = store.Term{Epoch: d.Term.Epoch, Index: max(d.Term.Index, t.Nodes[d.Host.Node].Joined)} // each daemon writes in a term of its own
		if d.Attempt != nil {
			d.Rooted = store.Term{Epoch: max(d.Term.Epoch, d.Attempt.Epoch), Index: t.Index}
		}
		if d.Presence == Resident {
			t.root(d)
		}
	})
}

// restarted follows a join that is Cold or Partial.
func (t *txn) restarted() {
	t.branch()
	for node, n := range t.Nodes {
		n.Unheard = t.Version >= Version4 && node != t.by.Node
		t.Nodes[node] = n
	}
}

// Ancestry says where the state comes from, for a census.
func (s *State) Ancestry() lineage.Log {
	return lineage.Log{Copy: lineage.Copy[lineage.Index]{Lineage: s.Lineage, At: lineage.Index(s.Index)}, Branched: s.Branched, Lasting: s.Version >= Version5 && len(s.Lineage) > 0}
}

// BranchOf returns the branch on which the ledger gave a term out, for the stamps of its writes.
func (s *State) BranchOf(term store.Term) uint64 {
	return uint64(s.Lineage.BranchAt(lineage.Index(term.Index)))
}

// Disowns reports whether a replica was last written in a term that is not of this ledger's history.
// Of the terms that are older than the lineage it owns only those up to Rooted. Any other has at best been followed by many.
func (s *State) Disowns(d *Desktop, term store.Term, branch uint64) bool {
	kinship := s.Lineage.Judge(lineage.ID(branch), lineage.Index(term.Index))
	return kinship == lineage.Stray || kinship == lineage.Unknown && len(s.Lineage) > 0 && term.Compare(d.Rooted) > 0
}
