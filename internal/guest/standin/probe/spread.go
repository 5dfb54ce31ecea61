package probe

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// A startedSpread is a spread that the observer has ordered.
type startedSpread struct {
	workload.Spread
	at time.Time
}

// Spread has a desktop write churn evenly from now on, and sets the spread's ID. It does not wait.
// A desktop that moves carries on, and one that reboots writes the share of the time that is left.
func (o *Observer) Spread(name string, s workload.Spread) error {
	if s.Over <= 0 || !percentages(s.MemoryPercent, s.OverlayPercent, s.RecurringPercent) || s.RecurringPercent > 0 && s.RecurEvery <= 0 {
		return fmt.Errorf("churn %+v: its times must be above zero, and its shares from 0 to 100", s)
	}
	var full bool
	_, err := o.command(name, func(d *desktop) {
		d.spreads = slices.DeleteFunc(d.spreads, func(s startedSpread) bool { return time.Since(s.at) >= s.Over })
		if full = len(d.spreadsInForce()) == workload.MaxSpreads; !full {
			d.jobs++
			s.ID = d.jobs
			d.spreads = append(d.spreads, startedSpread{s, time.Now()})
		}
	})
	if full {
		return fmt.Errorf("desktop %s is writing %d spans of churn already, which is its limit", name, workload.MaxSpreads)
	}
	return err
}

// spreadsInForce returns the spreads that have time left, each with the time that has passed. The observer's lock is held.
func (d *desktop) spreadsInForce() (spreads []workload.Spread) {
	for _, s := range d.spreads {
		if s.Passed = time.Since(s.at); s.Passed < s.Over {
			spreads = append(spreads, s.Spread)
		}
	}
	return spreads
}

func percentages(values ...float64) bool {
	for _, v := range values {
		if !(v >= 0 && v <= 100) {
			return false
		}
	}
	return true
}
