package machine

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// mostKept bounds the pages that are kept from one scan, and covers a second of a fast writer's.
const mostKept = 16384

// scanned holds the pages that the last scan read and hashed, so that sending them need not do that again.
// It is safe for concurrent use.
type scanned struct {
	mu     sync.RWMutex
	wanted bool
	pages  hashed
}

// hashed is some pages in ascending order, with their hashes and their borrowed content end to end.
type hashed struct {
	numbers []page.Number
	hashes  []page.Hash
	content []byte
}

func (s *scanned) want(on bool) {
	s.mu.Lock()
	s.wanted = on
	s.mu.Unlock()
	if !on {
		s.replace(hashed{})
	}
}

// takes reports whether a scan of so many pages should be kept.
func (s *scanned) takes(pages int) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.wanted && pages <= mostKept
}

// replace takes over the content of pages.
func (s *scanned) replace(pages hashed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	page.Return(s.pages.content)
	if s.pages = pages; !s.wanted { // as it may have become during the scan
		s.pages = hashed{}
	}
}

// read fills in a page and its hash, and reports whether it is held.
func (s *scanned) read(n page.Number, dst []byte, h *page.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i, held := slices.BinarySearch(s.pages.numbers, n)
	if held {
		*h = s.pages.hashes[i]
		copy(dst, page.At(s.pages.content, i))
	}
	return held
}
