package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A target is a site, or one of its nodes.
type target struct {
	site cluster.Site
	node cluster.Node
}

// A goal is why a sender copies. The zero goal is none.
type goal struct {
	move  string // its ID; empty when copying ahead
	since time.Time
	worth float64 // of the copy, to its keeper
	first bool    // of the desktop's goals, so the shadow follows this one
	held  string  // why nothing may be sent for now
}

func (g goal) idle() bool { return g.worth == 0 || g.held != "" }

// goalsOf returns where a desktop should be copied. While it is being moved, that is nowhere else.
// While its site's moves are paused, only one whose attempt is open may go on, and the ledger opens no other.
func goalsOf(state *ledger.State, record *ledger.Desktop, now time.Time, _ policy.Scale) map[target]goal {
	var held string
	if err := state.Pause.Err(state.Site); err != nil && record.Attempt == nil {
		held = err.Error()
	}
	if m := record.Pending(); m != nil {
		return map[target]goal{{m.To, m.ToNode}: {move: m.ID, since: m.Requested, worth: ledger.Coming, first: true, held: held}}
	}
	goals := map[target]goal{}
	for i, p := range record.Prospects(now) {
		goals[target{site: p.Site}] = goal{worth: p.Worth, first: i == 0, held: held}
	}
	return goals
}
