package send

import (
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// hold stops a desktop's transfers while its site's moves are paused. One whose attempt is open may finish it, and the ledger opens no other.
func hold(goals map[target]goal, state *ledger.State, record *ledger.Desktop) {
	if err := state.Pause.Err(state.Site); err != nil && record.Attempt == nil {
		for to, g := range goals {
			g.held = err.Error()
			goals[to] = g
		}
	}
}
