package send

import "github.com/driftdesk/driftdesk/internal/control/ledger"

// reportEnded gives the ledger the figures of a move that it has just ended by itself, as for a later request or a drain.
// It is called on the agent's loop with mu held, before the senders are given their new goals.
func (m *Mover) reportEnded(d *desktop, record *ledger.Desktop) {
	for _, s := range d.senders {
		id := s.aimed().move
		move := record.Move(id)
		if id == "" || move == nil || !move.Unmeasured() || m.ctx.Err() != nil {
			continue
		}
		end := ledger.EndMove{Name: record.Name, ID: id, Outcome: move.Outcome, Reason: move.Reason, Report: s.tracker.describe("").Report()}
		if end.Report.BytesSent == 0 {
			continue
		}
		m.running.Go(func() {
			if err := m.cfg.Site.Apply(m.ctx, end); err != nil {
				s.log.Info("the figures of a move that has ended were not recorded", "move", id, "error", err)
			}
		})
	}
}
