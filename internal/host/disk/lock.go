package disk

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A span is the whole blocks that a request touches.
type span struct {
	first page.Number
	count int
}

func spanOf(off, length int64) span {
	if length == 0 {
		return span{}
	}
	return span{page.Number(off / page.Size), page.Count(off%page.Size + length)}
}

func (s span) bytes() int { return s.count * page.Size }
func (s span) end() int64 { return int64(s.first) + int64(s.count) }

// A rangeLock orders overlapping requests as they came, unless both only read.
type rangeLock struct {
	mu    sync.Mutex
	holds []*hold
}

type hold struct {
	span
	write bool
	done  chan struct{}
}

func (l *rangeLock) lock(s span, write bool) (unlock func()) {
	h := &hold{s, write, make(chan struct{})}
	var earlier []*hold
	l.mu.Lock()
	for _, other := range l.holds {
		if (write || other.write) && int64(other.first) < s.end() && int64(s.first) < other.end() {
			earlier = append(earlier, other)
		}
	}
	l.holds = append(l.holds, h)
	l.mu.Unlock()
	for _, other := range earlier {
		<-other.done
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.holds = slices.DeleteFunc(l.holds, func(other *hold) bool { return other == h })
		close(h.done)
	}
}
