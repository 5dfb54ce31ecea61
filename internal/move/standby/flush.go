package standby

import (
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// quiet is how long no page must have come before a cache that is not full is stored.
	quiet = time.Second

	// A disk that takes longer than this over appendPages is slower than a link of 100 Mbit/s can bring compressed pages.
	slowSync = 150 * time.Millisecond

	appendPages = 1024

	// An append that was synced this quickly is followed by a larger one, so that a fast link does not wait for the number of syncs.
	quickSync, mostAppendPages = 25 * time.Millisecond, 4 * appendPages
)

// flush stores the pages that wait in RAM, until the copy is closed.
func (m *Memory) flush() {
	defer close(m.done)
	var spare cache // tables for the next, while pages come as fast as they are stored
	for closing := false; !closing; {
		<-m.wake
		m.mu.Lock()
		for m.fresh.size() < m.limit && !m.closing && time.Since(m.changed) < quiet {
			wait := quiet - time.Since(m.changed)
			m.mu.Unlock()
			select {
			case <-m.wake:
			case <-time.After(wait):
			}
			m.mu.Lock()
		}
		batch, version := m.fresh, m.version
		m.writing, m.fresh, closing = batch, spare, m.closing
		m.room.Broadcast()
		m.mu.Unlock()

		if err := m.write(batch.blocks(), version); err != nil && !m.failed.Swap(true) {
			m.log.Error("cannot store a standby, so more of it will have to be sent", "error", err)
		}
		m.mu.Lock()
		if m.writing, spare = (cache{}), batch.emptied(); m.fresh.size() < leastCached {
			spare = cache{}
		}
		if m.fresh.size() == 0 {
			m.fresh = cache{}
		}
		m.mu.Unlock()
		if s := m.store.Load(); s != nil {
			s.ShareHashes(m.Tree())
		}
	}
}

// write syncs as it goes, so that the disk never has much to flush when a desktop's write needs it.
// The version goes with the last pages, so a store never claims to be newer than it is.
func (m *Memory) write(left []store.Block, version uint64) (err error) {
	s := m.store.Load()
	if s == nil {
		if len(left) == 0 {
			return nil
		}
		if s, err = m.create(); err != nil {
			return err
		}
		m.store.Store(s)
	}
	stamp := s.Stamp()
	for size := appendPages; err == nil && (len(left) > 0 || stamp.Position.Seq != version); {
		blocks := left[:min(len(left), size)]
		if left = left[len(blocks):]; len(left) == 0 {
			stamp.Position.Seq = version
		}
		began := time.Now()
		err = errors.Join(s.Append(blocks, stamp), s.Flush())
		took := time.Since(began)
		m.slow.Store(took > slowSync)
		if size = min(2*size, mostAppendPages); took > quickSync {
			size = appendPages
		}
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
	m.fresh, m.closing = cache{}, true
	m.mu.Unlock()
	_ = m.close()
}
