package precopy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move/standby"
)

const loadChunk = 256 // pages

// A loader puts a standby's memory into a held process, while steps go on changing the standby. A nil one has not begun.
// It has one owner at a time: the Receiver's preloads, or an intake.
type loader struct {
	spec   ledger.Spec
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{} // of the latest pass, which has the fields below until then

	machine *machine.Machine
	put     *hashtree.Tree // what was put into it
	err     error
	level   bool // with the standby, and from then on changed with it
	spent   bool // its devices have been restored, so it can take no more
}

// newLoader begins the first pass, which creates the process, fills it, and hashes what it then holds.
func newLoader(cfg Config, name string, spec ledger.Spec, from *standby.Memory) *loader {
	l := &loader{spec: spec, put: hashtree.New(page.Count(spec.MemoryBytes))}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.pass(func() (err error) {
		took := &laps{last: time.Now()}
		if l.machine, err = cfg.Machines.Receive(l.ctx, name, spec); err != nil {
			return err
		}
		took.lap("create")
		if err := l.catchUp(from); err != nil {
			return err
		}
		took.lap("fill")
		cfg.Checking(l.machine)
		err = l.machine.Settle()
		took.lap("hash")
		cfg.Log.Debug("loaded a standby", "desktop", name, "pages", l.put.Len(), "took", took)
		return err
	})
	return l
}

// pass does work in the background. The pass before must have ended.
func (l *loader) pass(work func() error) {
	done := make(chan struct{})
	l.done = done
	go func() {
		defer close(done)
		l.err = work()
	}()
}

// catchUp copies the pages in which the standby differs from what was put.
func (l *loader) catchUp(from *standby.Memory) error {
	numbers := slices.Collect(hashtree.Diff(from.Tree(), l.put))
	hashes := make([]page.Hash, len(numbers))
	err := parallel.Chunks(len(numbers), loadChunk, func(first, end int) error {
		if err := l.ctx.Err(); err != nil {
			return err
		}
		buf := page.Borrow(end - first)
		defer page.Return(buf)
		copy(hashes[first:], from.Read(numbers[first:end], func(i int) []byte { return page.At(buf, i) }))
		return l.machine.Fill(numbers[first:end], buf)
	})
	for i, n := range numbers {
		l.put.Set(n, hashes[i])
	}
	return err
}

// broken reports whether the loader is known to be of no more use.
func (l *loader) broken() bool { return closed(l.done) && (l.err != nil || l.machine.Exited()) }

// ready returns a channel that is closed when finishLoad should be called.
func (l *loader) ready() <-chan struct{} {
	if l == nil || l.level {
		return nil
	}
	return l.done
}

// guest returns the held process once it has all the standby's memory.
func (l *loader) guest() *machine.Machine {
	if l == nil || !l.level {
		return nil
	}
	return l.machine
}

func (l *loader) discard() {
	if l == nil {
		return
	}
	l.cancel()
	if <-l.done; l.machine != nil {
		l.machine.Kill()
	}
}

func (in *intake) load() {
	if in.loader != nil || in.hello.Stopped {
		return
	}
	in.standby.Hurry(true)
	in.counted = true
	in.mover.inbound.Add(1)
	if in.loader = in.preloads.take(in.name, in.hello.Spec); in.loader == nil {
		in.loader = newLoader(in.Config, in.name, in.hello.Spec, in.standby)
	}
}

// finishLoad runs between steps, so the standby is still.
func (in *intake) finishLoad() error {
	l := in.loader
	if l.err == nil {
		l.err = l.catchUp(in.standby)
	}
	if l.err != nil {
		return l.err
	}
	if in.standby.Lost() {
		return errors.New("part of the standby was lost, and must be sent again")
	}
	l.level, l.put = true, nil
	return in.write(loaded{})
}
