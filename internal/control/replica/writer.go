package replica

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const retryListing = 250 * time.Millisecond

// A Peer is another node that a writer keeps up to date.
type Peer struct {
	Member cluster.Member

	// A change in either of these voids all that the peer has said.
	Joined, Unlistings uint64

	// Listed means that the peer's acknowledgements count (D1).
	Listed bool

	// Slow means that a standby's writes, and its cutover, do not wait for the peer.
	Slow bool

	// Replaces is the node whose place an unlisted peer will take, if any.
	Replaces cluster.Node
}

// Role says how a Writer works.
type Role struct {
	Term store.Term

	// Branch is stamped with each position, to tell the term from one of its name that a restore has undone (D10).
	Branch uint64

	// Standby makes writes wait for every peer that is keeping up, and for none that is not.
	// Nothing is promised about them, and so the slowest peer sets the pace.
	Standby bool

	// List asks the ledger to list a peer that has caught up (D2).
	List func(p Peer, done func())
}

// A Writer is the source of a disk's writes for one term.
type Writer struct {
	r        *Replica
	role     Role
	base     store.Position // the earliest of the disk that the term began with
	doubt    *doubt         // the replica's, if this is the first term since it was opened
	shared   bool           // a peer has been sent a position of this term
	position store.Position // of the last write
	synced   store.Position // here
	writes   []write        // not yet acknowledged, oldest first
	conns    []*peerConn
	excused  []store.RotError // that some peer has been sent as rotten
	unshown  []store.RotError // those that were rotten before the term was shared, so that nobody has read them in it
	sessions uint64
	listing  *listing
	late     *loop.Alarm // for when a write has waited spillAfter
}

type write struct {
	position store.Position
	began    clock.Time
	done     func(error)
	before   func() // done, unless it is nil
}

// A listing is D2 under way. The replaced node's acknowledgements have not counted alone since barrier.
type listing struct {
	conn     *peerConn
	barrier  store.Position
	proposed bool
}

// Writer returns the replica's writer, or nil.
func (r *Replica) Writer() *Writer { return r.writer }

// Lead makes this replica, which must be usable, the one that the others follow,
// and writes the term's first record. It does nothing if a later term has fenced it.
func (r *Replica) Lead(role Role, acknowledged func(error)) {
	if role.Term.Compare(r.fence) <= 0 {
		return
	}
	r.Resign()
	r.fence, r.session, r.whole = role.Term, nil, true
	base := r.lastPosition()
	if base == r.stamp.Position {
		base = r.stamp.Since // earlier terms may have ended with only their first records, which no peer has
	}
	r.writer = &Writer{r: r, role: role, base: base, position: store.Position{Term: role.Term}, doubt: r.doubt}
	r.doubt = nil
	r.writer.late = loop.NewAlarm(r.cfg.Loop, r.writer.advance)
	r.writer.Write(nil, false, acknowledged)
}

// Resign ends the replica's writer, if it has one. Its unacknowledged writes fail with ErrFenced, as do reads that wait for a repair.
func (r *Replica) Resign() {
	w := r.writer
	if w == nil {
		return
	}
	r.writer = nil
	w.SetPeers(nil)
	for _, wr := range w.writes {
		wr.done(ErrFenced)
	}
	w.writes = nil
	r.eachRepair(func(p *repair) { p.answer(ErrFenced) })
}

// Term returns the writer's term.
func (w *Writer) Term() store.Term { return w.role.Term }

// Drained reports whether every write has been acknowledged.
func (w *Writer) Drained() bool { return len(w.writes) == 0 }

// BeforeAck calls f just before the oldest write in flight is acknowledged, or once that is as old as limit, or at once if there is none.
// f must not use the writer.
func (w *Writer) BeforeAck(limit time.Duration, f func()) {
	if w.Drained() {
		f()
		return
	}
	oldest := &w.writes[0]
	oldest.before = sync.OnceFunc(f)
	w.r.cfg.Loop.After(max(limit-w.r.cfg.Loop.Now().Sub(oldest.began), 0), oldest.before)
}

// InStep returns the peers that hold the whole disk and are sent each write as it is made.
func (w *Writer) InStep() []cluster.Member {
	var peers []cluster.Member
	for _, l := range w.conns {
		if l.inStep() {
			peers = append(peers, l.peer.Member)
		}
	}
	return peers
}

// Unanswered yields the peers that owe an answer, each with the time since which it has given none.
func (w *Writer) Unanswered() iter.Seq2[cluster.Member, clock.Time] {
	return func(yield func(cluster.Member, clock.Time) bool) {
		for _, l := range w.conns {
			if l.unanswered != 0 && !yield(l.peer.Member, l.unanswered) {
				return
			}
		}
	}
}

// Copying reports whether a peer is answering, but is not yet in step. A slow one counts only if no other is in step,
// or if it is behind because it was Busy.
func (w *Writer) Copying() bool {
	alone := !slices.ContainsFunc(w.conns, (*peerConn).inStep)
	return slices.ContainsFunc(w.conns, func(l *peerConn) bool {
		return l.answering() && !l.inStep() && (alone || !l.peer.Slow || l.deferred)
	})
}

// urgent reports whether a desktop's writes or its move wait for a peer to catch up.
func (w *Writer) urgent() bool {
	return !w.role.Standby && !slices.ContainsFunc(w.conns, (*peerConn).inStep) || w.r.cfg.Moving()
}

// Write stores the blocks, which must not be changed afterwards. It calls done once they,
// and all earlier writes, are synced on two listed replicas and held by this one (D1), however long that takes.
//
// More says that another write will follow at once, so that replicas can store this one meanwhile and sync
// them together. If none does, they sync a few milliseconds late.
func (w *Writer) Write(blocks []store.Block, more bool, done func(error)) {
	w.position.Seq++
	position := w.position
	w.writes = append(w.writes, write{position: position, began: w.r.cfg.Loop.Now(), done: done})
	w.r.enqueue(change{blocks: blocks, position: &position, branch: w.role.Branch, opening: position.Seq == 1 && len(blocks) == 0, more: more, done: func() {
		w.synced = position
		w.advance()
	}})
	w.r.issued = position
	w.r.setMark()
	// Go runs the newest goroutine first and without a wake-up, and the way through a peer is the longer.
	for _, l := range w.conns {
		l.forward(blocks, more)
	}
}

// Next returns the position that the next Write will have.
func (w *Writer) Next() store.Position {
	return store.Position{Term: w.position.Term, Seq: w.position.Seq + 1}
}

// SetPeers says which nodes to keep up to date.
func (w *Writer) SetPeers(peers []Peer) {
	old := w.conns
	w.conns = nil
	for _, p := range peers {
		i := slices.IndexFunc(old, func(l *peerConn) bool {
			return l.peer.Member == p.Member && l.peer.Joined == p.Joined && l.peer.Unlistings == p.Unlistings
		})
		if i < 0 {
			w.conns = append(w.conns, newPeerConn(w, p))
			continue
		}
		if l := w.listing; l != nil && l.conn == old[i] && !l.proposed && p != old[i].peer {
			w.listing = nil
		}
		old[i].peer = p
		w.conns, old = append(w.conns, old[i]), slices.Delete(old, i, i+1)
	}
	for _, l := range old {
		l.close()
	}
	w.advance()
}

// Advance looks again at the writes that wait.
func (w *Writer) Advance() { w.late.In(0) }

// advance acknowledges the writes that it can, and takes the next step of a listing.
func (w *Writer) advance() {
	if w.r.writer != w {
		return
	}
	w.list()
	for len(w.writes) > 0 && w.safe(w.writes[0].position) {
		if before := w.writes[0].before; before != nil {
			before()
		}
		done := w.writes[0].done
		w.writes = w.writes[1:]
		done(nil)
	}
	if len(w.writes) == 0 || w.role.Standby || !w.peersSuffice(w.writes[0].position) {
		return
	}
	if wait := spillAfter - w.r.Waiting(); wait > 0 {
		w.late.In(wait)
	} else {
		w.r.spill()
	}
}

func (w *Writer) safe(p store.Position) bool {
	switch synced := w.synced.Compare(p) >= 0; {
	case w.role.Standby:
		return synced && !slices.ContainsFunc(w.conns, func(l *peerConn) bool { return l.inStep() && !l.peer.Slow && l.synced.Compare(p) < 0 })
	case synced:
		return w.peersWith(p) >= 1
	}
	return w.peersSuffice(p) && w.r.Held().Compare(p) >= 0
}

// peersSuffice reports whether a position is durable without this replica.
func (w *Writer) peersSuffice(p store.Position) bool { return w.peersWith(p) >= 2 }

// peersWith counts the listed peers that have synced a position.
func (w *Writer) peersWith(p store.Position) (count int) {
	for _, l := range w.conns {
		// A peer that is being replaced counts only along with its successor, since the ledger may list either.
		leaving := w.listing != nil && w.listing.conn.peer.Replaces == l.peer.Member.Node && w.listing.conn.synced.Compare(p) < 0
		if l.peer.Listed && !leaving && l.synced.Compare(p) >= 0 {
			count++
		}
	}
	return count
}

func (w *Writer) list() {
	if l := w.listing; l != nil && !l.proposed && !l.conn.inStep() {
		w.listing = nil
	}
	if w.listing == nil {
		i := slices.IndexFunc(w.conns, func(l *peerConn) bool { return l.inStep() && !l.peer.Listed && l.relist <= w.r.cfg.Loop.Now() })
		if i < 0 {
			return
		}
		w.listing = &listing{conn: w.conns[i], barrier: w.position}
	}
	l := w.listing
	if l.proposed || l.conn.synced.Compare(l.barrier) < 0 {
		return
	}
	l.proposed = true
	w.role.List(l.conn.peer, func() {
		w.listing, l.conn.relist = nil, w.r.cfg.Loop.Now().Add(retryListing)
		w.r.cfg.Loop.After(retryListing, w.advance)
		w.advance()
	})
}
