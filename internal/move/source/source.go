// Package source reads a running desktop for those who send it: its hashes, its pages, which of them keep changing,
// and what each takes to describe to a receiver.
package source

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const readChunk = 32 // pages

// A Source is one epoch of a desktop that this node hosts. It is safe for concurrent use once open.
type Source struct {
	Record *ledger.Desktop // as it was early in the epoch

	diskOnly bool
	cfg      move.Config
	ctx      context.Context
	working  sync.WaitGroup

	opening sync.Mutex
	image   *image.Image
	overlay *replica.Replica
	guest   *machine.Machine // nil for a stopped desktop
	letGo   func()           // of the guest
	saved   saved
	shadow  shadow

	indexes [protocol.Volumes]atomic.Pointer[index] // from the first round that is worth one

	scanning sync.Mutex
	last     protocol.Trees

	heating sync.RWMutex // guards heat, which a round's readers must not wait a whole scan for
	heat    [protocol.Volumes]policy.Heat
	heir    sync.Once // takes another source's
}

// New returns a source that takes nothing until it is opened. Its background work ends with ctx.
func New(ctx context.Context, cfg move.Config, record *ledger.Desktop) *Source {
	return &Source{Record: record, cfg: cfg, ctx: ctx, letGo: func() {}, shadow: shadow{diskAils: cfg.Site.DiskAils}}
}

// OfDisk returns another source of the desktop, which leaves its process and its memory alone.
func (s *Source) OfDisk(ctx context.Context) *Source {
	return &Source{Record: s.Record, cfg: s.cfg, ctx: ctx, diskOnly: true, letGo: func() {}}
}

// Open takes hold of the desktop, unless that has been done.
func (s *Source) Open(ctx context.Context) error {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.overlay == nil {
		if err := s.hold(ctx); err != nil {
			return err
		}
	}
	if s.Asleep() {
		if err := s.openSaved(); err != nil {
			return err
		}
	}
	if s.guest != nil || s.Asleep() {
		s.shadow.open(func() (*standby.Memory, func()) {
			m, release, err := s.cfg.Shelf.Take(ctx, s.Record.Name, s.Record.Spec, s.image)
			if err != nil && ctx.Err() == nil {
				s.cfg.Log.Warn("cannot open the copy of a desktop's memory, so its pages are sent whole", "desktop", s.Record.Name, "error", err)
			}
			return m, release
		})
	}
	return context.Cause(ctx)
}

func (s *Source) hold(ctx context.Context) (err error) {
	if s.image, err = s.cfg.Depot.Usable(ctx, s.Record.Spec.Layers); err != nil {
		return err
	}
	var overlay *replica.Replica
	var guest *machine.Machine
	s.cfg.Site.Do(func() {
		if h := s.cfg.Site.Agent.Hosting(s.Record.Name); h.Epoch == s.Record.Epoch {
			guest, _ = h.Machine.(*machine.Machine)
			overlay = s.cfg.Site.Agent.Replica(s.Record.Name)
		}
	})
	if s.diskOnly && overlay != nil {
		s.overlay = overlay
		return nil
	}
	errGone := errors.New("the desktop is not running at the source")
	if overlay == nil || guest == nil && !s.Record.Stopped {
		return errGone
	}
	if guest != nil {
		let, ok := guest.Hold()
		if !ok {
			return errGone
		}
		s.letGo = let
	}
	s.overlay, s.guest = overlay, guest
	return nil
}

// Close lets go of the desktop. The context must have ended, and no call may be under way.
func (s *Source) Close() {
	s.working.Wait()
	if s.overlay != nil {
		s.overlay.Store().KeepFormer(nil)
	}
	s.letGo()
	s.saved.close()
	s.shadow.close()
}

// Guest returns the desktop's process, or nil if it is stopped.
func (s *Source) Guest() *machine.Machine { return s.guest }

// Allowances returns the checks with what the move may do if no pause has room to read all of the memory.
func (s *Source) Allowances(c policy.Checks) policy.Checks {
	c.Waivable = s.cfg.MayMoveUnverified
	s.cfg.Site.Read(func(state *ledger.State) {
		c.Rescue = state.Rescues(state.Desktop(s.Record.Name))
		c.Waivable = c.Waivable || c.Rescue && state.Version < ledger.Version7 && c.OutlastsAttempt() // which a leader of version 6 would end
	})
	return c
}

// Hurry says whether a move is near its end, when the same pages are sent again and again.
func (s *Source) Hurry(on bool) {
	if m := s.shadow.memory.Load(); m != nil {
		m.Hurry(on)
	}
}

// Hello returns the start of a session's first frame.
func (s *Source) Hello(on cluster.Node, worth float64) protocol.Hello {
	r := s.Record
	var standbys []cluster.Site
	s.cfg.Site.Do(func() {
		state := s.cfg.Site.Agent.State()
		if now := state.Desktop(r.Name); now.Presence == ledger.Resident && now.Epoch == r.Epoch && !now.Held {
			r = now // a sighting can rise within an epoch, and a site that has heard the new one refuses the old
		}
		standbys = state.Desktop(r.Name).Standbys
	})
	if s.diskOnly {
		return protocol.Hello{DiskOnly: true, Sighting: r.Sighting(), Spec: r.Spec, Stopped: true, On: on, Worth: worth, Size: s.overlay.Store().Bytes()}
	}
	h := protocol.Hello{Pairs: true, Standbys: standbys, Sighting: r.Sighting(), Spec: r.Spec, Stopped: r.Stopped, On: on, Worth: worth, Size: s.overlay.Store().Bytes() + r.Spec.MemoryBytes/4}
	if s.guest != nil {
		h.Accelerator = s.guest.Config().Accelerator
	} else if s.Asleep() {
		h.Save, h.Accelerator = s.Record.Save.Memory, guest.Accelerator(s.Record.Save.Accelerator)
	}
	return h
}

// Sample returns one of the memory as it is now, without a scan. A stopped desktop has none.
func (s *Source) Sample() protocol.Sample {
	if s.guest == nil {
		return nil
	}
	content := make([]byte, page.Size)
	return protocol.TakeSample(s.guest.Memory().Pages(), func(n page.Number) page.Hash {
		_ = s.guest.Memory().Read(n, content) // a wrong sample costs only time
		return machine.Sum(content)
	})
}

// Scan returns the desktop's hashes, and notes which pages keep changing unless it is in a hurry.
func (s *Source) Scan(hurry bool) (now protocol.Trees, err error) {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	if s.cfg.Site.Do(func() { now[protocol.Disk] = s.overlay.Tree() }); now[protocol.Disk] == nil {
		return now, context.Canceled
	}
	if s.guest != nil {
		if m := s.shadow.memory.Load(); m != nil && !hurry {
			s.guest.Share(m.Tree())
		}
		if now[protocol.Memory], err = s.guest.Scan(); err != nil {
			return now, err
		}
	} else if s.Asleep() {
		now[protocol.Memory] = s.saved.tree.Clone()
		if m := s.shadow.memory.Load(); m != nil && !hurry {
			m.Share(now[protocol.Memory])
		}
	}
	if hurry {
		return now, nil
	}
	s.heating.Lock()
	defer s.heating.Unlock()
	for v, last := range s.last {
		if last != nil {
			s.heat[v].Pages = last.Pages()
			s.heat[v].Note(time.Now(), s.cfg.Scale, hashtree.Diff(last, now[v]))
		}
	}
	s.last = now
	return now, nil
}

// TakeHeat moves the history of each page here, from the source of the epoch before. Only the first call counts.
func (s *Source) TakeHeat(from *Source) {
	s.heir.Do(func() {
		var heat [protocol.Volumes]policy.Heat
		from.heating.Lock()
		heat, from.heat = from.heat, heat
		from.heating.Unlock()
		s.heating.Lock()
		defer s.heating.Unlock()
		s.heat = heat
	})
}

// ScanSoon begins a scan, which leaves the next less to do. That one reports any error.
func (s *Source) ScanSoon() { s.working.Go(func() { _, _ = s.Scan(false) }) }

// Warmths calls f with the history of each of the pages.
func (s *Source) Warmths(v protocol.Volume, numbers []page.Number, f func(page.Number, policy.Warmth)) {
	s.heating.RLock()
	defer s.heating.RUnlock()
	for _, n := range numbers {
		f(n, s.heat[v].Of(n))
	}
}

// Select returns those of the pages whose history passes a test.
func (s *Source) Select(v protocol.Volume, numbers []page.Number, test func(policy.Warmth) bool) []page.Number {
	selected := make([]page.Number, 0, len(numbers))
	s.Warmths(v, numbers, func(n page.Number, w policy.Warmth) {
		if test(w) {
			selected = append(selected, n)
		}
	})
	return selected
}

// read returns pages end to end in a borrowed buffer, with their hashes. Those are of what it has read, which may be newer than the scan.
func (s *Source) read(ctx context.Context, v protocol.Volume, numbers []page.Number) ([]page.Hash, []byte, error) {
	hashes, content := make([]page.Hash, len(numbers)), page.Borrow(len(numbers))
	return hashes, content, parallel.Chunks(len(numbers), readChunk, func(from, to int) error {
		buf := content[from*page.Size : to*page.Size]
		if v == protocol.Memory {
			return s.readMemory(numbers[from:to], hashes[from:to], buf)
		}
		return s.cfg.Site.ReadReplica(ctx, s.overlay, func(st *store.Store) error {
			blocks, err := st.Get(numbers[from:to])
			return errors.Join(err, unpack(blocks, hashes[from:to], buf))
		})
	})
}

// unpack fills in the blocks' hashes and their content, end to end.
func unpack(blocks []store.Block, hashes []page.Hash, content []byte) (err error) {
	for i, block := range blocks {
		if hashes[i] = block.Hash; block.Hash == page.Absent {
			clear(page.At(content, i))
		}
		err = errors.Join(err, block.Unpack(page.At(content, i)))
	}
	return err
}

// Leave keeps the memory that has been audited as a standby, and in RAM for as long as that can be spared.
func (s *Source) Leave(ctx context.Context, actual *hashtree.Tree) error {
	m := s.shadow.memory.Load()
	if m == nil {
		return nil
	}
	for numbers := range slices.Chunk(slices.Collect(hashtree.Diff(actual, m.Tree())), policy.MostBatch) {
		hashes, content, err := s.read(ctx, protocol.Memory, numbers)
		if err != nil {
			return err
		}
		s.shadow.put(numbers, hashes, content)
		page.Return(content)
	}
	return s.cfg.Machines.Leftovers.Keep(s.guest, actual)
}
