package standin

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// sweepPages is how many pages a sweep reads at once. On a disk they must be neighbours.
const sweepPages = workload.ExtentBlocks

// A snapshot hashes a row of pages as they were when it was made, while they are being written.
//
// Its hash is the sum of a hash of each page with its index, so pages can be taken in any order.
// A sweep takes them ascending, and a writer takes a page itself just before first overwriting it:
// nothing is copied, and making a snapshot costs the same at any size. Reads hold no lock. What
// one returned counts only for pages that are still not taken after it, and so were not written.
type snapshot struct {
	pages int
	read  func(first int, dst []byte) error

	mu     sync.Mutex   // guards the rest
	swept  int          // the pages below this are taken
	early  map[int]bool // and so are these
	sum    xxh3.Uint128
	prints probe.PrintSum
	err    error // of the first read that failed
}

func newSnapshot(pages int, read func(first int, dst []byte) error) *snapshot {
	return &snapshot{pages: pages, read: read, early: map[int]bool{}}
}

// preserve must be called before writing to pages. Those beyond the snapshot's end are ignored.
func (s *snapshot) preserve(first, count int) {
	end := min(first+count, s.pages)
	s.mu.Lock()
	for first < end && (s.taken(first) || s.err != nil) {
		first++
	}
	s.mu.Unlock()
	if first < end {
		s.take(first, make([]byte, (end-first)*page.Size), false)
	}
}

// sweep takes all the pages that are left, and returns the hash. It is called once.
// Before each read it calls proceed, which may wait or fail.
func (s *snapshot) sweep(proceed func() error) ([16]byte, error) {
	buffer := make([]byte, min(s.pages, sweepPages)*page.Size)
	var err error
	for first := 0; first < s.pages && err == nil; first += sweepPages {
		if err = proceed(); err == nil {
			s.take(first, buffer[:min(s.pages-first, sweepPages)*page.Size], true)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.swept, s.early = s.pages, nil
	return s.sum.Bytes(), cmp.Or(s.err, err)
}

func (s *snapshot) taken(i int) bool { return i < s.swept || s.early[i] }

func (s *snapshot) take(first int, buffer []byte, sweeping bool) {
	err := s.read(first, buffer)
	hashes := make([]xxh3.Uint128, 0, len(buffer)/page.Size)
	for p := range slices.Chunk(buffer, page.Size) {
		hashes = append(hashes, xxh3.Hash128(p))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
	for i, content := range hashes {
		if s.taken(first + i) {
			continue
		}
		s.prints.Add(first+i, probe.Print(content.Lo)) // for input as long as a page, XXH3's short hash is half of its long one
		var placed [24]byte
		*(*[16]byte)(placed[:]) = content.Bytes()
		binary.BigEndian.PutUint64(placed[16:], uint64(first+i))
		h := xxh3.Hash128(placed[:])
		var carry uint64
		s.sum.Lo, carry = bits.Add64(s.sum.Lo, h.Lo, 0)
		s.sum.Hi += h.Hi + carry
		if !sweeping {
			s.early[first+i] = true
		}
	}
	if sweeping {
		s.swept = first + len(hashes)
	}
}
