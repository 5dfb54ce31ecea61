package preload

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move"
)

const loadChunk = 128 // pages, which stay in a core's cache

// loads bounds the first passes under way. Each can use every spare core, so more at once would only make all of them
// end late, while their senders go on with rounds. The second place keeps a large memory from holding up the others.
// The cores are the process's, and so is this.
var loads = semaphore.NewWeighted(2)

// A Copy is what a standby.Memory gives a Loader.
type Copy interface {
	Tree() *hashtree.Tree
	Read(numbers []page.Number, dst func(i int) []byte) []page.Hash
	Lost() bool
}

// A Loader puts a standby's memory into a held process, while steps go on changing the standby. A nil one has not begun.
// It has one owner at a time: a Cache, or a receiver's session.
type Loader struct {
	Awaited atomic.Bool // by a user, whose move it is for

	spec   ledger.Spec
	booted guest.Accelerator
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{} // of the latest pass, which has the fields below until then

	machine *machine.Machine
	put     *hashtree.Tree // what was put into it
	err     error
	level   bool // with the standby, and from then on changed with it
	Spent   bool // its devices have been restored, so it can take no more
}

// NewLoader begins the first pass, which creates the process, fills it, and hashes what it then holds.
func NewLoader(cfg move.Config, name string, spec ledger.Spec, booted guest.Accelerator, from Copy) *Loader {
	l := &Loader{spec: spec, booted: booted}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.pass(func() (err error) {
		took := move.StartLaps()
		if l.machine, err = cfg.Machines.Receive(l.ctx, name, spec, booted); err != nil {
			return err
		}
		took.Lap("create")
		if err := loads.Acquire(l.ctx, 1); err != nil {
			return err
		}
		defer loads.Release(1)
		took.Lap("wait")
		if l.put, err = cfg.Machines.Leftovers.Pour(l.ctx, l.machine, from.Tree(), l.begin); err != nil {
			return err
		}
		poured := l.put.Len()
		took.Lap("pour")
		if err := l.catchUp(from); err != nil {
			return err
		}
		took.Lap("fill")
		cfg.Checking(l.machine)
		err = l.machine.SettleIn(l.begin)
		if took.Lap("hash"); err == nil && poured > 0 { // the leftover's process may have written after its audit
			l.put = l.machine.Tree()
			err = l.catchUp(from)
			took.Lap("refill")
		}
		cfg.Log.Debug("loaded a standby", "desktop", name, "pages", l.put.Len(), "poured", poured, "took", took)
		return err
	})
	return l
}

func (l *Loader) begin() pace.Piece { return pace.BeginFor(l.Awaited.Load()) }

// pass does work in the background. The pass before must have ended.
func (l *Loader) pass(work func() error) {
	done := make(chan struct{})
	l.done = done
	go func() {
		defer close(done)
		l.err = work()
	}()
}

// catchUp copies the pages in which the standby differs from what was put.
func (l *Loader) catchUp(from Copy) error {
	wanted := from.Tree()
	numbers := slices.Collect(hashtree.Diff(wanted, l.put))
	hashes := make([]page.Hash, len(numbers))
	err := parallel.Chunks(len(numbers), loadChunk, func(first, end int) error {
		defer l.begin().End()
		if err := l.ctx.Err(); err != nil {
			return err
		}
		buf := page.Borrow(end - first)
		defer page.Return(buf)
		copy(hashes[first:], from.Read(numbers[first:end], func(i int) []byte { return page.At(buf, i) }))
		return l.machine.Fill(numbers[first:end], buf)
	})
	l.put.SetAll(numbers, hashes)
	l.put.Share(wanted)
	l.machine.Share(wanted)
	return err
}

// broken reports whether the loader is known to be of no more use.
func (l *Loader) broken() bool { return chans.Closed(l.done) && (l.err != nil || l.machine.Exited()) }

// Ready returns a channel that is closed when Finish should be called.
func (l *Loader) Ready() <-chan struct{} {
	if l == nil || l.level {
		return nil
	}
	return l.done
}

// Guest returns the held process once it has all the standby's memory.
func (l *Loader) Guest() *machine.Machine {
	if l == nil || !l.level {
		return nil
	}
	return l.machine
}

// Discard ends the loader and its process.
func (l *Loader) Discard() {
	if l == nil {
		return
	}
	l.cancel()
	if <-l.done; l.machine != nil {
		l.machine.Kill()
	}
}

// Finish brings the process level with a standby that is still. From then on the caller changes both.
func (l *Loader) Finish(from Copy) error {
	if l.err == nil {
		l.err = l.catchUp(from)
	}
	if l.err != nil {
		return l.err
	}
	if from.Lost() {
		return errors.New("part of the standby was lost, and must be sent again")
	}
	l.level, l.put = true, nil
	return nil
}
