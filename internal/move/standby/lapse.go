package standby

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// lapseAfter outlasts the pause between two of a move's sessions, each of which values its standby anew.
const lapseAfter = 10 * time.Second

// An idleness is the standbys of requested moves that nothing was using at one time, each with when it had been valued.
type idleness struct {
	at     time.Time
	valued map[string]time.Time
}

// lapse lowers the worth of the standbys that this node keeps for moves which have stopped coming. It is given what it last returned.
// Their site hears nothing when a move is cancelled or refused, or its source fails.
func (s *Shelf) lapse(ctx context.Context, before idleness) idleness {
	if time.Since(before.at) < lapseAfter {
		return before
	}
	idle := idleness{time.Now(), map[string]time.Time{}}
	for _, h := range s.holdings() {
		d, sl := h.record, s.slot(h.record.Name)
		if h.worth != ledger.Coming || d.Host.Node != s.cfg.Self || !sl.try() {
			continue
		}
		sl.release()
		if idle.valued[d.Name] = d.Valued; before.valued[d.Name].Equal(d.Valued) {
			_ = s.cfg.Site.Apply(ctx, ledger.Lapse{Name: d.Name, Valued: d.Valued}) // or the next round does
		}
	}
	return idle
}
