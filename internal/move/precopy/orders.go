package precopy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ordersEvery is how often a session looks for a pause or a drain that has begun at its receiver.
const ordersEvery = 250 * time.Millisecond

// hold stops a desktop's transfers while its site's moves are paused. One whose attempt is open may finish it, and the ledger opens no other.
func hold(goals map[target]goal, state *ledger.State, record *ledger.Desktop) {
	if err := state.Pause.Err(state.Site); err != nil && record.Attempt == nil {
		for to, g := range goals {
			g.held = err.Error()
			goals[to] = g
		}
	}
}

// allowed is the receiver's side of hold. It also ends a session that was placed here before a drain began, so that it is placed anew or refused.
func (in *intake) allowed(placed bool) (err error) {
	in.Site.Do(func() {
		state := in.Site.Agent.State()
		if d := state.Desktop(in.name); in.local || d.Attempt != nil || d.Presence == ledger.Resident {
			return
		}
		if paused := state.Pause.Err(state.Site); paused != nil {
			err = refusal{Reason: paused.Error(), Held: true}
		} else if placed {
			err = state.Receives(in.Self)
		}
	})
	return err
}
