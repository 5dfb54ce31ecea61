package standby

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// quiet is how long no page must have come before a cache that is not full is stored.
	quiet = time.Second

	// A disk that takes longer than this over appendPages is slower than a link of 100 Mbit/s can bring compressed pages.
	slowSync = 150 * time.Millisecond

	appendPages = 1024
	packChunk   = 256
)

// flush stores the pages that wait in RAM, until the copy is closed.
func (m *Memory) flush() {
	defer close(m.done)
	for closing := false; !closing; {
		<-m.wake
		m.mu.Lock()
		for len(m.fresh) < m.limit && !m.closing && time.Since(m.changed) < quiet {
			wait := quiet - time.Since(m.changed)
			m.mu.Unlock()
			select {
			case <-m.wake:
			case <-time.After(wait):
			}
			m.mu.Lock()
		}
		batch, version := m.fresh, m.version
		m.writing, m.fresh, closing = batch, map[page.Number]cached{}, m.closing
		m.room.Broadcast()
		m.mu.Unlock()

		if err := m.write(batch, version); err != nil && !m.failed.Swap(true) {
			m.log.Error("cannot store a standby, so more of it will have to be sent", "error", err)
		}
		m.mu.Lock()
		m.writing = nil
		m.mu.Unlock()
		for _, c := range batch {
			c.release()
		}
	}
}

// write syncs as it goes, so that the disk never has much to flush when a desktop's write needs it.
// The version goes with the last pages, so a store never claims to be newer than it is.
func (m *Memory) write(batch map[page.Number]cached, version uint64) (err error) {
	s := m.store.Load()
	if s == nil {
		if len(batch) == 0 {
			return nil
		}
		if s, err = m.create(); err != nil {
			return err
		}
		m.store.Store(s)
	}
	left, stamp := slices.Sorted(maps.Keys(batch)), s.Stamp()
	for err == nil && (len(left) > 0 || stamp.Position.Seq != version) {
		numbers := left[:min(len(left), appendPages)]
		if left = left[len(numbers):]; len(left) == 0 {
			stamp.Position.Seq = version
		}
		blocks, room := make([]store.Block, len(numbers)), page.Borrow(len(numbers)*store.PackRoom/page.Size)
		_ = parallel.Chunks(len(numbers), packChunk, func(from, to int) error {
			for i := from; i < to; i++ {
				blocks[i] = batch[numbers[i]].pack(numbers[i], (*[store.PackRoom]byte)(room[i*store.PackRoom:]))
			}
			return nil
		})
		began := time.Now()
		err = errors.Join(s.Append(blocks, stamp), s.Flush())
		m.slow.Store(time.Since(began) > slowSync)
		page.Return(room)
		for steps := 0; err == nil && s.Untidy() && steps < 16; steps++ {
			_, err = s.Tidy()
		}
	}
	return err
}

// close stores what is still in RAM. Nobody may put pages afterwards.
func (m *Memory) close() error {
	m.mu.Lock()
	m.closing = true
	m.mu.Unlock()
	chans.Signal(m.wake)
	<-m.done
	if s := m.store.Load(); s != nil {
		return s.Close()
	}
	return nil
}

// abandon is close for a copy whose files are about to be removed.
func (m *Memory) abandon() {
	m.mu.Lock()
	m.fresh, m.closing = map[page.Number]cached{}, true
	m.mu.Unlock()
	_ = m.close()
}
