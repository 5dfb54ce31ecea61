package replica

import (
	"errors"
	"fmt"
	"maps"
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

	// Beyond so many repairs, which each hold a block in memory, reads wait for the disk.
	mostLent = maxSpilled / page.Size
)

type repair struct {
	hash    page.Hash
	waiting []func(error)
	mending bool         // a good copy is on its way to the store, and those who meet the block meanwhile wait for that
	good    store.Block  // that copy
	lentTo  *store.Store // which shows it from memory, since the disk has refused it
	newest  Fetched      // of the other replicas' versions of the block; at first the image's
}

// Repair replaces a rotten block with another replica's. After success the block should be read again.
func (r *Replica) Repair(rot *store.RotError, done func(error)) {
	if p := r.repairs[rot.Number]; p != nil {
		p.waiting = append(p.waiting, done)
		return
	}
	p := &repair{hash: rot.Hash, waiting: []func(error){done}, newest: Fetched{Block: store.Block{Number: rot.Number}}}
	r.repairs[rot.Number], r.reread = p, store.RotError{}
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
		r.offer(rot.Number, r.mend) // a sector may have come back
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

// Mended reports whether a block that was Lost, perhaps to an earlier host or daemon, is known to be so no more. If not, it finds out.
func (r *Replica) Mended(rot store.RotError) bool {
	askAgain := func() { r.rereading = false; r.cfg.Changed() }
	switch {
	case !r.Usable() || r.rereading:
		return false
	case r.repairs[rot.Number] != nil: // which may end without a word
		r.rereading = true
		r.cfg.Loop.After(retryDisk, askAgain)
		return false
	case r.reread == rot:
		return true
	}
	var err error
	r.rereading = true
	r.cfg.Loop.Go(func() { _, err = r.Store().Get([]page.Number{rot.Number}) }, func() {
		if again, ok := errors.AsType[*store.RotError](err); ok {
			r.Repair(again, func(error) {})
		} else if !errors.Is(err, store.ErrClosed) {
			r.reread = rot
		}
		r.cfg.Loop.After(retryDisk, askAgain)
	})
	return false
}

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
	r.offer(f.Number, func(own Fetched) { r.cfg.Send(to, own) })
}

// offer passes on this replica's version of a block, or if that has rotted the one that it displaced.
func (r *Replica) offer(n page.Number, use func(Fetched)) {
	own, found := Fetched{Session: Session{Desktop: r.cfg.Desktop}, Position: r.stamp.Position}, false
	var rot *store.RotError
	r.cfg.Loop.Go(func() {
		if blocks, err := r.Store().Get([]page.Number{n}); err == nil {
			own.Block, found = blocks[0], true
		} else if errors.As(err, &rot) {
			own, found = r.displaced(n)
		}
	}, func() {
		if rot != nil && r.repairs[n] == nil {
			r.Repair(rot, func(error) {})
		}
		if found && r.Usable() {
			use(own)
		}
	})
}

// mend takes another replica's copy of a rotten block. The others may all hold a later write in its place,
// which was never acknowledged and missed this disk. A writer that has shown that block to nobody takes that instead.
func (r *Replica) mend(f Fetched) {
	b := f.Block
	p := r.repairs[b.Number]
	if p == nil || p.mending || !matchesHash(b) {
		return
	}
	switch w, rot := r.writer, (store.RotError{Number: b.Number, Hash: p.hash}); {
	case b.Hash == p.hash && w != nil && slices.Contains(w.excused, rot):
		if r.mayReplace(rot) { // or else it is asked for again
			r.replace(b)
		}
	case b.Hash == p.hash:
		p.mending, p.good = true, b
		defer r.lend(p)
		r.enqueue(change{blocks: []store.Block{b}, mend: true, done: func() {
			if p.lentTo == r.Store() {
				p.lentTo.Unstage([]store.Block{b})
			}
			r.noteMended(rot)
			r.endRepair(b.Number)(nil)
		}})
	case w != nil && !w.shared && !w.role.Standby && f.Position.Compare(w.base) >= 0:
		r.replace(b)
	case w != nil && slices.Contains(w.unshown, rot) && f.Position.Compare(w.base) >= 0 && f.Position.Term != w.role.Term && r.mayReplace(rot):
		r.replace(b)
	case f.Position.Compare(p.newest.Position) > 0:
		p.newest = f
	}
}

// lend lets readers have a good copy that the disk refuses, since a desktop cannot be moved while it waits for a read.
func (r *Replica) lend(p *repair) {
	if !p.mending || !r.resting || !r.Usable() || p.lentTo == r.Store() || len(r.repairs) > mostLent {
		return
	}
	if r.stage(); r.Store().Hash(p.good.Number) == p.hash { // or else a write has taken its place
		p.lentTo = r.Store()
		p.lentTo.Stage([]store.Block{p.good})
	}
	p.answer(nil)
}

func (p *repair) answer(err error) {
	waiting := p.waiting
	p.waiting = nil
	answerAll(waiting)(err)
}

func (r *Replica) eachRepair(f func(*repair)) {
	for _, n := range slices.Sorted(maps.Keys(r.repairs)) {
		if p := r.repairs[n]; p != nil {
			f(p)
		}
	}
}

// mayReplace reports whether a write to a rotten block would undo no other, and change no disk that is being handed over.
func (r *Replica) mayReplace(rot store.RotError) bool {
	return !r.writing(rot.Number) && r.Store().Hash(rot.Number) == rot.Hash && !r.cfg.Leaving()
}

// replace ends a repair with a write, which the peers get too.
func (r *Replica) replace(b store.Block) {
	w, same := r.writer, func(rot store.RotError) bool { return rot.Number == b.Number }
	w.excused, w.unshown = slices.DeleteFunc(w.excused, same), slices.DeleteFunc(w.unshown, same)
	answer := r.endRepair(b.Number)
	w.Write([]store.Block{b}, false, func(error) {})
	r.flush(func() { answer(nil) })
}
