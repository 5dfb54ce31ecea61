package snapshots

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// A deletion is remembered for as long as its desktop exists. Nobody can know that no copy is left, since a backup may bring one back.
// Every node that has a replica keeps all of them, and a node that has lost its replica keeps them until two such nodes do.

const (
	// toldDeleted is how many of its latest deletions a node tells each survey. It tells older ones when it is asked about them.
	toldDeleted = 128

	// mostDeleted is how many deletions end a user's taking of snapshots. It bounds what one user adds to an album's index.
	mostDeleted = 1 << 16
)

// ErrUnsure means that a deletion may or may not have been stored.
var ErrUnsure = errors.New("the snapshot may or may not have been deleted")

// A Tally stands for a set of deletions.
type Tally struct {
	Count int
	Sum   uint64
}

// String keeps an address out of the trace of a message that points to one.
func (t Tally) String() string { return fmt.Sprintf("%d/%x", t.Count, t.Sum) }

func (t Tally) with(id ID) Tally {
	return Tally{t.Count + 1, t.Sum + xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(id)))}
}

type (
	// AskDeletions asks a node for those that it knows of.
	AskDeletions struct {
		Desktop
		Have Tally
	}

	// Deletions answers it, and may leave out those that the asker has.
	Deletions struct {
		Desktop
		IDs []ID
	}
)

// deletions is how an album stands with those in its note.
type deletions struct {
	deleted  map[ID]bool
	requests map[ID]bool // of those
	tally    Tally
	stored   Tally // in its index
	passed   Tally // on to other nodes, as a curator has seen
	teller   cluster.Node
}

// noteDeleted reports whether any of the deletions is news.
func (a *album) noteDeleted(ids []ID) (news bool) {
	if a.deleted == nil {
		a.deleted, a.requests = map[ID]bool{}, map[ID]bool{}
	}
	for _, id := range ids {
		if !a.deleted[id] {
			a.requests[requestOf(id)] = true
			a.deleted[id], a.tally, a.note.Deleted, news = true, a.tally.with(id), append(a.note.Deleted, id), true
		}
	}
	return news
}

// passingDeletions reports whether a curator is at hand that has yet to see the album's deletions at other nodes.
func (a *album) passingDeletions() bool {
	return a.passed != a.tally && a.nudges < unanswered && !a.speaksBelow(a.asker, ledger.Version7)
}

// tellDeleted returns the album's latest deletions, and those among some snapshots.
func (a *album) tellDeleted(among []ID) []ID {
	latest := a.note.Deleted[max(len(a.note.Deleted)-toldDeleted, 0):]
	return append(slices.DeleteFunc(without(among, latest), func(id ID) bool { return !a.requests[requestOf(id)] }), latest...)
}

// Delete durably notes that a snapshot of a desktop which this node hosts is deleted. The next survey tells the other nodes.
// After any error but ErrUnsure, nothing has changed.
func (s *Shelf) Delete(name string, id ID, done func(error)) {
	c, err := s.hosted(name)
	if err == nil && slices.Contains(inUse(c.record()), id) {
		err = c.record().ErrIfRollingBack()
	}
	if err != nil {
		done(err)
		return
	}
	a := s.newAlbum(c.Desktop)
	end := func(err error) {
		if c.stir(0); err != nil {
			err = fmt.Errorf("%w, since node %s cannot write to its disk: %s", ErrUnsure, s.node.Self.Node, err.Error())
		}
		done(err)
	}
	a.loaded(func() {
		note, before := a.nextNote(id), a.tally
		a.work(func(ar *archive.Archive) error { return ar.AmendOn(s.cfg.ReserveFS, []ID{id}, note) }, func(err error) {
			switch {
			case errors.Is(err, syscall.ENOSPC):
				done(fmt.Errorf("the snapshot is kept, since node %s cannot store its deletion: %w", s.node.Self.Node, err))
			case err != nil:
				end(err)
			default:
				if a.noteDeleted([]ID{id}); len(a.jobs) > 0 || a.tally != before.with(id) { // the index may not stay as this has left it
					a.dropDeleted(nil, end)
					return
				}
				a.stored, a.reclaims = a.tally, true
				end(nil)
				a.tend()
			}
		})
	})
}

// dropDeleted is drop for an album that has heard of deletions. They are the way out of a full disk, so they may use the node's reserve.
func (a *album) dropDeleted(others []ID, done func(error)) {
	ids, note, tally := slices.Clone(others), a.nextNote(), a.tally
	for _, snap := range a.held {
		if a.deleted[snap.ID] {
			ids = append(ids, snap.ID)
		}
	}
	a.work(func(ar *archive.Archive) error { return ar.AmendOn(a.cfg.ReserveFS, ids, note) }, func(err error) {
		if a.reclaims = true; err == nil {
			a.stored = tally
		}
		done(err)
		a.tend()
	})
}

// spreadDeletions has the nodes learn from the one that knows most. Any that knows others will then be that one.
func (p *plan) spreadDeletions() {
	nodes := slices.DeleteFunc(slices.Clone(p.Holders), func(h Holder) bool { return h.tally == nil || h.tally.Count == 0 && !h.Standing.counts() })
	if len(nodes) == 0 {
		return
	}
	best := slices.MaxFunc(nodes, func(a, b Holder) int { return cmp.Compare(a.tally.Count, b.tally.Count) })
	keeping := p.nodes(func(h Holder) bool { return h.Standing.counts() && h.tally != nil && *h.tally == *best.tally })
	for _, h := range nodes {
		switch {
		case *h.tally != *best.tally:
			p.order(h.Node).Teller = best.Node
		case h.Standing.counts() || len(h.held) > 0:
		case len(keeping) > len(SitesOf(keeping)):
			p.order(h.Node).Passed = *h.tally
		default:
			p.wanting = true
		}
	}
}

func (s *Shelf) tellDeletions(to cluster.Node, q AskDeletions) {
	a := s.album(q.Desktop)
	if a == nil {
		return
	}
	ids, first := a.note.Deleted, Tally{}
	for _, id := range ids[:max(min(q.Have.Count, len(ids)), 0)] {
		first = first.with(id)
	}
	if first == q.Have {
		ids = ids[first.Count:]
	}
	s.node.Send(to, Deletions{q.Desktop, slices.Clone(ids)})
}

func (s *Shelf) deletionsCame(from cluster.Node, msg Deletions) {
	if a := s.album(msg.Desktop); a != nil && !a.ending && a.archive != nil && a.teller == from {
		if a.teller = ""; a.noteDeleted(msg.IDs) || a.stored != a.tally {
			a.dropDeleted(nil, func(error) {})
		}
	}
}
