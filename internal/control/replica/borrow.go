package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const borrowRepeat, borrowTries = 500 * time.Millisecond, 4

var errNotLent = errors.New("no other replica has lent the blocks")

// A loan is a run of blocks, of which some have only their hashes so far.
type loan struct {
	first  page.Number
	blocks []store.Block
	lacks  []page.Number
	done   func([]store.Block, error)
}

// Borrow gets a run of this replica's blocks from the others, without a call to its own disk. They must not be written meanwhile.
func (r *Replica) Borrow(first page.Number, count int, done func([]store.Block, error)) {
	if !r.Usable() {
		done(nil, ErrFenced)
		return
	}
	l := &loan{first: first, done: done}
	for n := first; len(l.blocks) < count; n++ {
		h := r.Store().Hash(n)
		if l.blocks = append(l.blocks, store.Block{Number: n, Hash: h}); h != page.Absent && h != page.Zero {
			l.lacks = append(l.lacks, n)
		}
	}
	r.loans = append(r.loans, l)
	r.askFor(l, borrowTries)
}

func (r *Replica) askFor(l *loan, tries int) {
	switch {
	case !slices.Contains(r.loans, l):
	case len(l.lacks) == 0 || tries == 0:
		r.endLoan(l)
	default:
		for _, node := range r.cfg.Others() {
			for _, n := range l.lacks {
				r.cfg.Send(node, Fetch{Session{Desktop: r.cfg.Desktop}, n})
			}
		}
		r.cfg.Loop.After(borrowRepeat, func() { r.askFor(l, tries-1) })
	}
}

func (r *Replica) lent(b store.Block) {
	for _, l := range slices.Clone(r.loans) {
		if i := slices.Index(l.lacks, b.Number); i >= 0 && l.blocks[b.Number-l.first].Hash == b.Hash && matchesHash(b) {
			if l.blocks[b.Number-l.first], l.lacks = b, slices.Delete(l.lacks, i, i+1); len(l.lacks) == 0 {
				r.endLoan(l)
			}
		}
	}
}

func (r *Replica) endLoan(l *loan) {
	if r.loans = slices.DeleteFunc(r.loans, func(other *loan) bool { return other == l }); len(l.lacks) > 0 {
		l.done(nil, errNotLent)
	} else {
		l.done(l.blocks, nil)
	}
}

func matchesHash(b store.Block) bool {
	content := make([]byte, page.Size)
	return b.Unpack(content) == nil && (b.Hash == page.Absent || page.Sum(content) == b.Hash)
}
