package standby

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// scratchFolder is where earlier releases stored a move inside the site, within a copy's own folder.
const scratchFolder = "inbound"

// A slot is the place of one desktop's copy. Only the holder of its turn opens, changes, closes or removes the copy.
type slot struct {
	name string
	dir  string // the shelf's
	fs   vfs.FS
	log  *slog.Logger
	turn chan struct{}

	putOff pace.Deferral // of pushes; it belongs to mend

	mu        sync.Mutex
	interrupt func() // ends the exchange that holds the turn, if one does
	state     status
}

// A status is all that is known of a copy.
type status struct {
	plan
	id     string  // of the desktop that the copy belongs to; empty if there is none
	memory *Memory // while it is open
	closed mark    // its mark otherwise, if it has been open
	used   time.Time
	lent   bool // to a transfer or a preload, which are likely to come back

	gathered  bool // the site's other copies have been asked since this node began to lead
	pushed    pushed
	awaited   bool // a leaving copy waits for the next push
	dismissed bool // the copy is to be removed, though the ledger does not say so

	busy  bool      // with work of mend's
	retry time.Time // when that may begin again
}

// pushed is the last time that a leader brought an heir's copy level with its own.
type pushed struct {
	to   daemon
	mark mark
	at   time.Time
}

func (st status) obsolete() bool {
	return st.id != "" && st.duty != unknown && (st.duty == unwanted || st.id != st.spec.ID || st.dismissed)
}

func (st status) idle() bool {
	return st.memory != nil && !st.busy && (!st.lent || st.duty != leading) && time.Since(st.used) > closeAfter
}

func (sl *slot) status() status {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	return sl.state
}

func (sl *slot) update(change func(*status)) {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	change(&sl.state)
}

// follow takes a new plan, and reports whether that may call for work.
func (sl *slot) follow(p plan) (news bool) {
	sl.update(func(st *status) {
		was := st.plan
		if st.plan = p; p.duty != was.duty || p.spec.ID != was.spec.ID {
			st.gathered, st.pushed, st.dismissed = false, pushed{}, false
		}
		if news = p.duty != was.duty || p.spec.ID != was.spec.ID || p.host != was.host || p.heir != was.heir; news {
			st.retry = time.Time{}
		}
		if sl.interrupt != nil && (p.duty != was.duty || p.host != was.host) {
			sl.interrupt()
		}
	})
	return news
}

// await takes the turn. An exchange that has it gives way, and keeps what it has brought.
func (sl *slot) await(ctx context.Context) error {
	sl.mu.Lock()
	if sl.interrupt != nil {
		sl.interrupt()
	}
	sl.mu.Unlock()
	select {
	case sl.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (sl *slot) try() bool {
	select {
	case sl.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

func (sl *slot) release() { <-sl.turn }

var errBusy = errors.New("the copy is in use")

// exchange calls change with the copy, unless that is in use. Its context ends once the copy is wanted for anything else.
func (sl *slot) exchange(ctx context.Context, change func(context.Context, *Memory) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sl.mu.Lock()
	taken, spec := sl.try(), sl.state.spec
	if taken {
		sl.interrupt = cancel
	}
	if sl.mu.Unlock(); !taken {
		return errBusy
	}
	defer sl.update(func(st *status) {
		sl.interrupt, st.used = nil, time.Now()
		sl.release()
	})
	m, err := sl.open(spec)
	if err != nil {
		return err
	}
	return change(ctx, m)
}

// view returns the copy for reading, even while it is in use, or nil if there is none of that desktop. The slot may be nil.
func (sl *slot) view(ctx context.Context, id string) (*Memory, error) {
	for sl != nil {
		switch st := sl.status(); {
		case st.id != id || st.spec.ID != id:
			return nil, nil
		case sl.try():
			defer sl.release()
			if sl.status().id != id {
				return nil, nil
			}
			return sl.open(st.spec)
		case st.memory != nil:
			return st.memory, nil
		}
		if err := clock.Sleep(ctx, 5*time.Millisecond); err != nil { // it is being opened or closed
			return nil, err
		}
	}
	return nil, nil
}

func (sl *slot) path(id string) string { return filepath.Join(sl.dir, copies.Folder(sl.name, id)) }

// open returns the copy, which is empty if there is none of that desktop or it is damaged.
func (sl *slot) open(spec ledger.Spec) (m *Memory, err error) {
	if sl.status().id != spec.ID {
		sl.remove()
	}
	if m = sl.status().memory; m != nil {
		stored := m.store.Load() != nil
		if _, err := os.Stat(sl.path(spec.ID)); stored && err != nil || m.failed.Load() {
			sl.close()
			sl.update(func(st *status) { st.gathered = false })
			m = nil
		}
	}
	if m == nil {
		m, err = sl.load(sl.path(spec.ID), page.Count(spec.MemoryBytes))
	}
	sl.update(func(st *status) { st.id, st.memory, st.used = spec.ID, m, time.Now() })
	return m, err
}

func (sl *slot) load(dir string, pages int) (*Memory, error) {
	if _, err := os.Stat(dir); err == nil {
		s, err := store.Open(sl.fs, dir, pages)
		if err == nil {
			_ = os.RemoveAll(filepath.Join(dir, scratchFolder)) // left by a crash
			return storedMemory(s, sl.log), nil
		} else if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrUnreadable) {
			return nil, err
		}
		sl.log.Warn("a copy of a desktop's memory is damaged, and will be replaced", "error", err)
		if err := os.RemoveAll(dir); err != nil {
			return nil, err
		}
	}
	sl.update(func(st *status) { st.gathered = false })
	return sl.empty(dir, pages), nil
}

func (sl *slot) empty(dir string, pages int) *Memory {
	return emptyMemory(pages, func() (*store.Store, error) { return store.Open(sl.fs, dir, pages) }, sl.log)
}

func (sl *slot) close() {
	if m := sl.status().memory; m != nil {
		sl.update(func(st *status) { st.memory, st.closed, st.lent = nil, m.mark(), false })
		_ = m.close() // what it has lost will be sent again
	}
}

func (sl *slot) remove() {
	st := sl.status()
	if st.id == "" {
		return
	}
	sl.update(func(st *status) { st.memory = nil })
	if st.memory != nil {
		st.memory.abandon()
	}
	if err := os.RemoveAll(sl.path(st.id)); err != nil {
		sl.log.Error("cannot remove a copy of a desktop's memory", "error", err)
	}
	sl.update(func(st *status) { *st = status{plan: st.plan, busy: st.busy} })
}
