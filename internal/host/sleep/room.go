package sleep

import (
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
)

// GiveWay wakes the sleepers whose saves this node has, one at a time, while those would push out snapshots or standbys. Their RAM has been kept for them.
func (s *Sleepers) GiveWay(ctx context.Context) error {
	for clock.Sleep(ctx, clock.UntilBeat(time.Second)) == nil {
		if !s.cfg.Store.Crowds() {
			continue
		}
		for _, k := range s.List() {
			if d := s.site.Record(k.Name); d.Presence == ledger.Resident && d.Asleep() && saves.KeyOf(d) == k && d.Pending() == nil {
				s.ask(d.Name, ledger.Rouse{Name: d.Name, Why: fmt.Sprintf("since %s needs the disk space of its saved memory", s.site.Agent.Self().Node)})
				break
			}
		}
	}
	return nil
}
