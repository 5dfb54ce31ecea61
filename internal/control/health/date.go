package health

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// Date returns the node's own date, or if that is behind, one that two of its partners have reached. Any goroutine may call it.
func (m *Monitor) Date() time.Time {
	date := m.cfg.Loop.Wall()
	if zero := m.zero.Load(); zero != nil {
		if theirs := zero.Add(m.cfg.Loop.Now().Sub(0)); theirs.After(date) {
			return theirs
		}
	}
	return date
}

// compareDates keeps nothing of earlier ticks, so clocks that were ahead do no harm once they are put right.
func (m *Monitor) compareDates(now clock.Time) {
	zeros := make([]time.Time, 2, 2+Partners)
	for _, p := range m.paths {
		if p.current(now) {
			zeros = append(zeros, p.zero)
		}
	}
	slices.SortFunc(zeros, time.Time.Compare)
	m.zero.Store(&zeros[len(zeros)-2])
}
