package machine

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// suspects are the pages that checks have found changed since the last scan. It is safe for concurrent use.
type suspects struct {
	mu    sync.Mutex
	pages []page.Number
}

func (s *suspects) add(numbers ...page.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pages = append(s.pages, numbers...)
}

func (s *suspects) take() (numbers []page.Number) {
	s.mu.Lock()
	defer s.mu.Unlock()
	numbers, s.pages = s.pages, nil
	return numbers
}

// written returns, ascending, the pages that the tracker reports and those that checks have found.
func (m *Machine) written() ([]page.Number, error) {
	suspects := m.suspects.take()
	scan := m.Tracker().Scan
	if m.Paused() {
		scan = m.Tracker().Peek
	}
	tracked, err := scan()
	if err != nil {
		return nil, err
	}
	missed := slices.DeleteFunc(suspects, func(n page.Number) bool {
		_, found := slices.BinarySearch(tracked, n)
		return found
	})
	if len(missed) == 0 {
		return tracked, nil
	}
	err = visitPages(missed, m.Memory().Visit, func(i int, content []byte) { m.Tracker().Wrote(missed[i], content) }) // it may keep a copy
	return slices.Compact(slices.Sorted(slices.Values(append(tracked, missed...)))), err
}
