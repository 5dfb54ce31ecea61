package source

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// doubtDisk is how often a call that waits for the shadow asks after the node's disk.
const doubtDisk = 250 * time.Millisecond

// A shadow holds pages as they were last sent. It is only a cache, and lies on the disk that the desktop may have to be
// saved from. So nobody waits for it while that ails, and it counts as empty until the calls that were left behind have ended.
type shadow struct {
	diskAils func() bool

	memory  atomic.Pointer[standby.Memory]
	release func()
	calls   sync.WaitGroup
	stuck   atomic.Int32 // calls that were left behind
	readAt  atomic.Int64 // when pages were last read to be sent, in Unix nanoseconds
}

// reading dates all that is put from now on. So a host that has stood still does not pass its memory off as newer than its successor's.
func (s *shadow) reading() { s.readAt.Store(time.Now().UnixNano()) }

func (s *shadow) asOf() time.Time { return time.Unix(0, s.readAt.Load()) }

// do reports whether call has ended. If not, it may yet run.
func (s *shadow) do(call func()) bool {
	if s.stuck.Load() > 0 {
		return false
	}
	ended := make(chan struct{})
	s.calls.Go(func() { call(); close(ended) })
	for {
		select {
		case <-ended:
			return true
		case <-time.After(doubtDisk):
		}
		if s.diskAils() {
			s.stuck.Add(1)
			s.calls.Go(func() { <-ended; s.stuck.Add(-1) })
			return false
		}
	}
}

// open gets the copy from take, which may give none, unless it has one. Calls must not overlap.
func (s *shadow) open(take func() (_ *standby.Memory, release func())) {
	s.do(func() {
		if s.memory.Load() == nil {
			var m *standby.Memory
			m, s.release = take()
			s.memory.Store(m)
		}
	})
}

func (s *shadow) close() {
	if s.calls.Wait(); s.release != nil {
		s.release()
	}
}

// put is Memory.Put, but may drop the pages.
func (s *shadow) put(numbers []page.Number, hashes []page.Hash, content []byte) {
	m := s.memory.Load()
	if m == nil {
		return
	}
	numbers, hashes, own := slices.Clone(numbers), slices.Clone(hashes), page.Borrow(len(numbers))
	copy(own, content)
	s.do(func() {
		m.Put(numbers, hashes, own, s.asOf())
		page.Return(own)
	})
}

// read is Memory.Read.
func (s *shadow) read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	var hashes []page.Hash
	m, wanted, own := s.memory.Load(), slices.Clone(numbers), page.Borrow(len(numbers))
	if m == nil || !s.do(func() { hashes = m.Read(wanted, func(i int) []byte { return page.At(own, i) }) }) {
		for i := range numbers {
			clear(dst(i))
		}
		return slices.Repeat([]page.Hash{page.Absent}, len(numbers))
	}
	for i := range numbers {
		copy(dst(i), page.At(own, i))
	}
	page.Return(own)
	return hashes
}

// putPacked is Memory.PutPacked, but may drop the pages.
func (s *shadow) putPacked(blocks []store.Block) {
	m := s.memory.Load()
	if m == nil {
		return
	}
	own, room := slices.Clone(blocks), page.Borrow(len(blocks))[:0]
	for i, b := range blocks {
		if b.Data != nil {
			room = append(room, b.Data...)
			own[i].Data = room[len(room)-len(b.Data):]
		}
	}
	s.do(func() {
		m.PutPacked(own, s.asOf())
		page.Return(room)
	})
}
