package parallel

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// keptPeriods is how many parts a History has, unless they would be too short to measure.
const keptPeriods, shortestPeriod = 96, time.Second

// A Period is the share of this process's cores that was busy for some time, with anybody's work.
type Period struct {
	Start  time.Time
	Length time.Duration
	Busy   float64
}

// A History is the latest periods. They begin at the same times on every machine.
type History struct {
	mu      sync.Mutex
	periods []Period
}

// Run keeps a history of so long, until ctx ends.
func (h *History) Run(ctx context.Context, span time.Duration) error {
	var g gauge
	length := max(span/keptPeriods, shortestPeriod)
	for clock.Sleep(ctx, time.Until(time.Now().Truncate(length).Add(length))) == nil {
		began := g.measured
		if g.measure(); g.measured.Sub(began).Round(length) != length { // it is the first, or the clock has jumped
			continue
		}
		h.mu.Lock()
		h.periods = append(h.periods[max(len(h.periods)+1-keptPeriods, 0):], Period{began.Round(length), length, min(g.ours/float64(g.cores), 1)})
		h.mu.Unlock()
	}
	return nil
}

// Periods returns them, oldest first.
func (h *History) Periods() []Period {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.periods)
}

// Cores is the process's history. It is empty unless somebody runs it.
var Cores History
