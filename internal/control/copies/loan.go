package copies

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A checkpoint cannot be made again once copying ahead has moved on, so a node that lacks one borrows it from a neighbour, part by part.

const (
	partBlocks = 128

	// partPatience is how long a lender has to answer, and keeps its snapshot open for the next request.
	partPatience = 5 * time.Second

	// maxBorrowing keeps a new node's checkpoints from crowding out desktops' writes.
	maxBorrowing = 2
)

type (
	// AskPart asks for a checkpoint's blocks, from a number on.
	AskPart struct {
		Desktop, ID string
		Root        page.Hash
		From        page.Number
	}

	// Part answers it, with the blocks up to the first that is unsound. It has none, and is not the last, if the node cannot help.
	Part struct {
		AskPart
		Blocks []store.Block `cbor:",omitempty"`
		Last   bool          `cbor:",omitempty"`
	}
)

// loans is the part of Folders that lends and borrows checkpoints.
type loans struct {
	lent      map[string]*loan // by the snapshot's folder
	borrowing int
}

// A loan is a snapshot that is open for neighbours. It outlives its folder, and is touched off the loop only while it is busy.
type loan struct {
	snapshot *store.Store
	busy     bool
	asked    clock.Time
}

func (f *Folders) lend(to cluster.Node, q AskPart) {
	part := Part{AskPart: q}
	if c, ok := f.Checkpoint(q.Desktop, q.ID); !ok || c.Root != q.Root {
		f.node.Send(to, part)
		return
	}
	h := f.holdings[q.Desktop]
	dir, open := h.keptDir(), h.snapshotOpener()
	l := f.loans.lent[dir]
	if l == nil {
		l = new(loan)
		f.loans.lent[dir] = l
		f.node.Loop.After(partPatience, func() { f.endLoan(dir) })
	}
	if l.busy {
		f.node.Loop.After(rollbackPoll, func() { f.lend(to, q) })
		return
	}
	var err error
	l.busy = true
	f.node.Loop.Go(func() {
		if l.snapshot == nil {
			l.snapshot, err = open()
		}
		if err == nil {
			part.Blocks, part.Last, err = readPart(l.snapshot, q.From)
		}
	}, func() {
		if l.busy, l.asked = false, f.node.Now(); err != nil {
			h.log.Error("a part of the standby's checkpoint cannot be read", "error", err)
		}
		f.node.Send(to, part)
	})
}

func (f *Folders) endLoan(dir string) {
	l := f.loans.lent[dir]
	if l.busy || f.node.Now().Sub(l.asked) < partPatience {
		f.node.Loop.After(partPatience, func() { f.endLoan(dir) })
	} else if delete(f.loans.lent, dir); l.snapshot != nil {
		f.node.Loop.Go(func() { _ = l.snapshot.Close() }, func() {}) // it was only read
	}
}

// readPart returns a snapshot's next blocks. After an error, it has returned those before the first that is unsound.
func readPart(snapshot *store.Store, from page.Number) (blocks []store.Block, last bool, err error) {
	var numbers []page.Number
	n, more := snapshot.Next(from)
	for ; more && len(numbers) < partBlocks; n, more = snapshot.Next(n + 1) {
		numbers = append(numbers, n)
	}
	if blocks, err = snapshot.Get(numbers); err == nil {
		return blocks, !more, nil
	}
	for i := range numbers {
		one, err := snapshot.Get(numbers[i : i+1])
		if err != nil {
			return blocks, false, err
		}
		blocks = append(blocks, one...)
	}
	return blocks, !more, nil
}

// A borrowing writes a neighbour's checkpoint into the node's next folder. The checkpoints are busy throughout.
type borrowing struct {
	*Holding
	manifest manifest
	lenders  []cluster.Node // the first is being asked
	refusals int            // since the last block came
	awaited  *AskPart
	serial   int
	dir      string
	draft    *store.Store
	done     func(error)
}

// borrow replaces the checkpoint that is kept, if any, with a copy of the lenders'. A block that is unsound at one comes from the next.
func (h *Holding) borrow(m manifest, lenders []cluster.Node, done func(error)) {
	k := &h.checkpoints
	b := &borrowing{Holding: h, manifest: m, lenders: lenders, serial: k.serial + 1, done: done}
	b.dir = path.Join(h.checkpointsDir(), strconv.Itoa(b.serial))
	k.busy, k.borrowing = true, b
	h.folders.loans.borrowing++
	pages := h.pagesFor(&m)
	b.work(func() (err error) {
		if err = h.folders.cfg.FS.RemoveAll(b.dir); err == nil { // what a crash has left
			b.draft, err = store.Open(h.folders.cfg.FS, b.dir, pages)
		}
		return err
	}, func() { b.ask(0) })
}

// work works on the draft off the loop, and goes on if it could.
func (b *borrowing) work(work func() error, then func()) {
	var err error
	b.node.Loop.Go(func() { err = work() }, func() {
		if err != nil {
			b.fail(err)
		} else {
			then()
		}
	})
}

func (b *borrowing) ask(from page.Number) {
	switch {
	case !b.standsBy(b.replicaID) || b.checkpoints.mark != nil: // a later one is at hand
		b.fail(ledger.ErrStale)
	case b.refusals == len(b.lenders):
		b.fail(fmt.Errorf("none of %v has supplied block %d or the next", b.lenders, from))
	default:
		q := &AskPart{b.name, b.replicaID, b.manifest.Checkpoint.Root, from}
		b.awaited = q
		b.node.Send(b.lenders[0], *q)
		b.node.Loop.After(partPatience, func() {
			if b.awaited == q {
				b.came(b.lenders[0], Part{AskPart: *q})
			}
		})
	}
}

func (b *borrowing) came(from cluster.Node, part Part) {
	if b.awaited == nil || *b.awaited != part.AskPart || from != b.lenders[0] {
		return
	}
	if b.awaited = nil; len(part.Blocks) == 0 && !part.Last {
		b.lenders, b.refusals = append(b.lenders[1:], from), b.refusals+1
		b.ask(part.From)
		return
	}
	b.refusals = 0
	b.work(func() error { return b.store(part) }, func() {
		if !part.Last {
			b.ask(part.Blocks[len(part.Blocks)-1].Number + 1)
			return
		}
		k := &b.checkpoints
		k.kept, k.serial, k.written = &b.manifest, b.serial, b.manifest.Checkpoint.At
		b.end(nil)
	})
}

// store blocks. The last part makes the draft the node's checkpoint.
func (b *borrowing) store(part Part) error {
	err := b.draft.Append(part.Blocks, store.Stamp{})
	if err == nil {
		err = b.draft.Sync()
	}
	for err == nil && b.draft.Untidy() {
		_, err = b.draft.Tidy()
	}
	if err != nil || !part.Last {
		return err
	}
	if !b.draft.Tree().Extends(part.Root) {
		return errHashes
	}
	b.manifest.End = b.draft.Mark().End
	if err := b.draft.Close(); err != nil {
		return err
	}
	return b.manifest.commit(b.folders.cfg.FS, b.dir)
}

func (b *borrowing) fail(err error) {
	b.node.Loop.Go(func() {
		if b.draft != nil {
			_ = b.draft.Close() // it is of no use
		}
		err = errors.Join(err, b.folders.cfg.FS.RemoveAll(b.dir))
	}, func() { b.end(err) })
}

func (b *borrowing) end(err error) {
	b.checkpoints.busy, b.checkpoints.borrowing = false, nil
	b.folders.loans.borrowing--
	b.done(err)
	b.desktop.Reconcile()
}
