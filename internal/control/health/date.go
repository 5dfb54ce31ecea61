package health

import (
	"cmp"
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

// DateError returns how far the node's date is ahead of the nearest of its partners', or below zero behind. With fewer than two it cannot tell, and returns zero.
func (m *Monitor) DateError() time.Duration {
	now := m.cfg.Loop.Now()
	var errors []time.Duration
	for _, p := range m.paths {
		if p.current(now) {
			errors = append(errors, m.cfg.Loop.Wall().Sub(p.zero.Add(now.Sub(0))))
		}
	}
	if len(errors) < 2 {
		return 0
	}
	return slices.MinFunc(errors, func(a, b time.Duration) int { return cmp.Or(cmp.Compare(a.Abs(), b.Abs()), cmp.Compare(a, b)) })
}
