package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	fetchRepeat = 100 * time.Millisecond
	fetchTries  = 50

	relapseWithin = time.Second
)

type repair struct {
	hash    page.Hash
	waiting []func(error)
	mending bool    // a good copy is on its way to the store, and those who meet the block meanwhile wait for that
	newest  Fetched // of the other replicas' versions of the block; at first the image's
}

// Repair replaces a rotten block with another replica's. After success the block should be read again.
func (r *Replica) Repair(rot *store.RotError, done func(error)) {
	if p := r.repairs[rot.Number]; p != nil {
		p.waiting = append(p.waiting, done)
		return
	}
	p := &repair{hash: rot.Hash, waiting: []func(error){done}, newest: Fetched{Block: store.Block{Number: rot.Number}}}
	r.repairs[rot.Number] = p
	if r.relapsed(*rot) {
		r.cfg.Loop.After(retryDisk, func() { r.fetch(rot, p, fetchTries) })
		r.cfg.Changed()
		return
	}
	r.cfg.Log.Error("a block has rotted or cannot be read, and will be fetched from another replica", "block", rot.Number)
	r.fetch(rot, p, fetchTries)
}

// relapses are blocks that are bad again just after they were mended, as all are on a disk that no longer reads.
type relapses struct {
	mended     map[store.RotError]clock.Time // within relapseWithin
	relapsedAt clock.Time
}

func (r *Replica) noteMended(rot store.RotError) {
	if r.mended == nil {
		r.mended = map[store.RotError]clock.Time{}
	}
	now := r.cfg.Loop.Now()
	r.mended[rot] = now
	r.cfg.Loop.After(relapseWithin, func() {
		if r.mended[rot] == now {
			delete(r.mended, rot)
		}
	})
}

func (r *Replica) relapsed(rot store.RotError) bool {
	_, again := r.mended[rot]
	if again {
		r.relapsedAt = r.cfg.Loop.Now()
	}
	return again
}

// Unreadable reports whether reads wait for a disk that does not give back what it has just been given.
func (r *Replica) Unreadable() bool {
	return r.relapsedAt != 0 && r.cfg.Loop.Now().Sub(r.relapsedAt) < relapseWithin
}

func (r *Replica) fetch(rot *store.RotError, p *repair, tries int) {
	switch {
	case r.repairs[rot.Number] != p || p.mending:
	case !r.Usable():
		r.endRepair(rot.Number)(ErrFenced)
	case r.Store().Hash(rot.Number) != rot.Hash: // overwritten meanwhile
		r.endRepair(rot.Number)(nil)
	case tries > 0:
		for _, node := range r.cfg.Others() {
			r.cfg.Send(node, Fetch{Session{Desktop: r.cfg.Desktop}, rot.Number})
		}
		r.cfg.Loop.After(fetchRepeat, func() { r.fetch(rot, p, tries-1) })
	case r.writer == nil || r.writer.role.Standby || r.lost != nil && *r.lost != *rot:
		r.endRepair(rot.Number)(errLost(rot))
	case r.cfg.Forfeited(*rot) && !r.writing(rot.Number):
		r.cfg.Log.Warn("a rotten block is given up, on an operator's order", "block", rot.Number)
		r.replace(p.newest.Block)
	default:
		answer := answerAll(p.waiting)
		r.lost, p.waiting = rot, nil
		r.fetch(rot, p, fetchTries)
		answer(errLost(rot))
		r.cfg.Changed()
	}
}

func errLost(rot *store.RotError) error {
	return fmt.Errorf("no other replica has a good copy: %w", rot)
}

// Lost returns a rotten block that no other replica has supplied, or nil. No peer that lacks it can
// come into step, so the writer goes on asking for it until it is mended, overwritten or forfeited.
func (r *Replica) Lost() *store.RotError { return r.lost }

// writing reports whether a write to the block may have yet to reach the store.
func (r *Replica) writing(n page.Number) bool {
	return slices.ContainsFunc(r.queue, func(c change) bool {
		return slices.ContainsFunc(c.blocks, func(b store.Block) bool { return b.Number == n })
	})
}

// endRepair stops asking for a block, and returns the function that answers those who wait for it.
func (r *Replica) endRepair(n page.Number) func(error) {
	waiting := r.repairs[n].waiting
	if delete(r.repairs, n); r.lost != nil && r.lost.Number == n {
		r.lost, waiting = nil, append(waiting, func(error) { r.cfg.Changed() })
	}
	return answerAll(waiting)
}

func answerAll(waiting []func(error)) func(error) {
	return func(err error) {
		for _, done := range waiting {
			done(err)
		}
	}
}

func (r *Replica) supply(to cluster.Node, f Fetch) {
	var blocks []store.Block
	var err error
	position := r.stamp.Position
	r.cfg.Loop.Go(func() { blocks, err = r.Store().Get([]page.Number{f.Number}) }, func() {
		if rot, ok := errors.AsType[*store.RotError](err); ok && r.repairs[f.Number] == nil {
			r.Repair(rot, func(error) {})
		} else if err == nil {
			r.cfg.Send(to, Fetched{f.Session, blocks[0], position})
		}
	})
}

// mend takes another replica's copy of a rotten block. The others may all hold a later write in its place,
// which was never acknowledged and missed this disk. A writer that has shown its disk to nobody takes that instead.
func (r *Replica) mend(f Fetched) {
	b := f.Block
	p, content := r.repairs[b.Number], make([]byte, page.Size)
	if p == nil || p.mending || b.Unpack(content) != nil || b.Hash != page.Absent && page.Sum(content) != b.Hash {
		return
	}
	switch w := r.writer; {
	case b.Hash == p.hash && w != nil && slices.Contains(w.excused, store.RotError{Number: b.Number, Hash: b.Hash}):
		if !r.writing(b.Number) && r.Store().Hash(b.Number) == b.Hash && !r.cfg.Leaving() { // or else it is asked for again
			w.excused = slices.DeleteFunc(w.excused, func(rot store.RotError) bool { return rot.Number == b.Number })
			r.replace(b)
		}
	case b.Hash == p.hash:
		p.mending = true
		r.enqueue(change{blocks: []store.Block{b}, mend: true, done: func() {
			r.noteMended(store.RotError{Number: b.Number, Hash: b.Hash})
			r.endRepair(b.Number)(nil)
		}})
	case w != nil && !w.shared && !w.role.Standby && f.Position.Compare(w.base) >= 0:
		r.replace(b)
	case f.Position.Compare(p.newest.Position) > 0:
		p.newest = f
	}
}

// replace ends a repair with a write, which the peers get too.
func (r *Replica) replace(b store.Block) {
	answer := r.endRepair(b.Number)
	r.writer.Write([]store.Block{b}, false, func(error) {})
	r.flush(func() { answer(nil) })
}
