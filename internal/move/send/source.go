package send

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	readChunk = 32 // pages

	// firstScans come quickly, to show which pages keep changing.
	firstScans = 4
)

// A source is a desktop's state as its couriers read it. It is safe for concurrent use once open.
type source struct {
	cfg    move.Config
	record *ledger.Desktop // as it was early in the epoch

	opening  sync.Mutex
	image    *image.Image
	overlay  *replica.Replica
	guest    *machine.Machine // nil for a stopped desktop
	shadow   *standby.Memory  // holds pages as they were last sent
	releases []func()

	index atomic.Pointer[codec.Index] // of what receivers hold, from the first round that is worth one

	scanning sync.Mutex
	scans    int
	last     protocol.Trees
	heat     [protocol.Volumes]heat
}

func (s *source) open(ctx context.Context) (err error) {
	s.opening.Lock()
	defer s.opening.Unlock()
	if s.overlay != nil {
		return nil
	}
	if s.image, err = s.cfg.Depot.Readable(ctx, s.record.Spec.Layers); err != nil {
		return err
	}
	var overlay *replica.Replica
	var guest *machine.Machine
	s.cfg.Site.Do(func() {
		if h := s.cfg.Site.Agent.Hosting(s.record.Name); h.Epoch == s.record.Epoch {
			guest, _ = h.Machine.(*machine.Machine)
			overlay = s.cfg.Site.Agent.Replica(s.record.Name)
		}
	})
	errGone := errors.New("the desktop is not running at the source")
	if overlay == nil || guest == nil && !s.record.Stopped {
		return errGone
	}
	if guest != nil {
		shadow, release, err := s.cfg.Shelf.Take(ctx, s.record.Name, s.record.Spec, s.image)
		if err != nil {
			return err
		}
		let, ok := guest.Hold()
		if !ok {
			release()
			return errGone
		}
		s.shadow, s.releases = shadow, []func(){let, release}
	}
	s.overlay, s.guest = overlay, guest
	return nil
}

func (s *source) close() {
	for _, release := range s.releases {
		release()
	}
}

// lookEvery is how often to see whether a standby needs refreshing. A scan costs by the size of the memory.
func (s *source) lookEvery() time.Duration {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	if s.scans < firstScans {
		return time.Second
	}
	return min(max(time.Duration(s.record.Spec.MemoryBytes>>29)*time.Second, time.Second), 15*time.Second)
}

// scan returns the desktop's hashes, and notes which pages keep changing unless it is in a hurry.
func (s *source) scan(hurry bool) (now protocol.Trees, err error) {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	if s.cfg.Site.Do(func() { now[protocol.Disk] = s.overlay.Tree() }); now[protocol.Disk] == nil {
		return now, context.Canceled
	}
	if s.guest != nil {
		if now[protocol.Memory], err = s.guest.Scan(); err != nil {
			return now, err
		}
	}
	if hurry {
		return now, nil
	}
	for v, last := range s.last {
		if last != nil {
			s.heat[v].note(time.Now(), hashtree.Diff(last, now[v]))
		}
	}
	s.last, s.scans = now, s.scans+1
	return now, nil
}

// cold returns those of the pages that are unlikely to change again soon, in place.
// If they are to be copied ahead, that includes no changed page until a few scans have shown which keep changing.
func (s *source) cold(v protocol.Volume, numbers []page.Number, ahead bool) []page.Number {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	now, patient := time.Now(), ahead && s.scans < firstScans
	return slices.DeleteFunc(numbers, func(n page.Number) bool { return s.heat[v].hot(now, n, patient) })
}

// read returns pages end to end in a borrowed buffer, with their hashes. It hashes what it has read, since the desktop may have written after the scan.
func (s *source) read(ctx context.Context, v protocol.Volume, numbers []page.Number) ([]page.Hash, []byte, error) {
	hashes, content := make([]page.Hash, len(numbers)), page.Borrow(len(numbers))
	return hashes, content, parallel.Chunks(len(numbers), readChunk, func(from, to int) error {
		buf := content[from*page.Size : to*page.Size]
		if v == protocol.Memory {
			err := s.guest.Read(numbers[from:to], buf)
			for i := range to - from {
				hashes[from+i] = machine.Sum(page.At(buf, i))
			}
			return err
		}
		return s.cfg.Site.ReadReplica(ctx, s.overlay, func(st *store.Store) error {
			blocks, err := st.Get(numbers[from:to])
			for i, block := range blocks {
				if hashes[from+i] = block.Hash; block.Hash == page.Absent {
					clear(page.At(buf, i))
				}
				err = errors.Join(err, block.Unpack(page.At(buf, i)))
			}
			return err
		})
	})
}

// leave follows a move away. It audits the paused memory in full against the tree that the cutover
// checked, since a tree misses what the tracker missed, and leaves that memory behind as a standby.
func (s *source) leave(ctx context.Context, sent *hashtree.Tree) error {
	actual, err := s.guest.Audit()
	if err != nil {
		return err
	}
	for numbers := range slices.Chunk(slices.Collect(hashtree.Diff(actual, s.shadow.Tree())), mostBatch) {
		hashes, content, err := s.read(ctx, protocol.Memory, numbers)
		if err != nil {
			return err
		}
		s.shadow.Put(numbers, hashes, content)
		page.Return(content)
	}
	if actual.Root() != sent.Root() {
		return errors.New("the memory at the pause differs from what was sent: the dirty-page tracker has missed a write")
	}
	return nil
}
