package standby

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// lapseAfter outlasts the pause between two of a move's sessions, each of which values its standby anew.
const lapseAfter = 10 * time.Second

// lapse lowers the worth of the standbys that this node keeps for moves which have stopped coming, until ctx ends.
// Their site hears nothing when a move is cancelled or refused, or its source fails.
func (s *Shelf) lapse(ctx context.Context) {
	var before map[string]time.Time
	for clock.Sleep(ctx, lapseAfter) == nil {
		idle := map[string]time.Time{}
		for _, h := range s.holdings() {
			d, sl := h.record, s.find(h.record.Name)
			if h.worth != ledger.Coming || d.Host.Node != s.cfg.Self || sl == nil || !sl.try() {
				continue
			}
			sl.release()
			if idle[d.Name] = d.Valued; before[d.Name].Equal(d.Valued) {
				_ = s.cfg.Site.Apply(ctx, ledger.Lapse{Name: d.Name, Valued: d.Valued}) // or the next round does
			}
		}
		before = idle
	}
}
