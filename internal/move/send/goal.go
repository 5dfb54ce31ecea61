package send

import (
	"cmp"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A target is a site, or one of its nodes.
type target struct {
	site cluster.Site
	node cluster.Node

	diskOnly bool // for the off-site copy alone
}

// A goal is why a sender copies. The zero goal is none.
type goal struct {
	move   string // its ID; empty when copying ahead
	since  time.Time
	waited time.Duration // by the user, before that
	worth  float64       // of the copy, to its keeper
	first  bool          // of the desktop's goals, so the shadow follows this one
	held   string        // why nothing may be sent for now
	asker  policy.Asker
	roams  bool // it is a drain's move, and other sites would do
	choosy bool // and it has not been round them all
	ahead  bool // nobody has asked for the move
	undoes bool // a move ahead

	prospect policy.Prospect // when copying ahead
	duty     duty
}

func (g goal) idle() bool { return g.worth == 0 || g.held != "" }

// goalsOf returns where a desktop should be copied. While it is being moved, that is nowhere else.
// While its site's moves are paused, only one whose attempt is open may go on, and the ledger opens no other.
func goalsOf(state *ledger.State, record *ledger.Desktop, prospects []policy.Prospect, hindrance error) map[target]goal {
	var held string
	if hindrance != nil {
		held = hindrance.Error()
	}
	var to cluster.Site // of its move
	if m := record.Pending(); m != nil {
		to = m.To
	}
	if err := state.ErrIfPaused(record, to); err != nil && record.Attempt == nil {
		held = err.Error()
	}
	if err := state.ErrIfHeld(record); err != nil && record.Attempt == nil && to != state.Site {
		held = cmp.Or(held, err.Error())
	}
	if m := record.Pending(); m != nil {
		sites := len(state.Drains[ledger.WholeSite].To)
		roams := m.Drain > 0 && m.To != state.Site && sites > 1
		return map[target]goal{{site: m.To, node: m.ToNode}: {
			move: m.ID, since: m.Requested, worth: ledger.Coming, first: true, held: held, asker: askerOf(m), roams: roams, choosy: roams && m.Drain <= sites,
			waited: m.Waited, ahead: m.Kind.Unasked(), undoes: (*policy.Routine)(record.Travels()).Unclaimed(),
		}}
	}
	if state.SlowPort(record.Host.Node) {
		held = cmp.Or(held, "its host has a slow port")
	}
	goals := map[target]goal{}
	for _, p := range prospects {
		if !state.LostSites[p.Site] {
			goals[target{site: p.Site}] = goal{worth: worthOf(p), first: len(goals) == 0, held: held, prospect: p}
		}
	}
	return goals
}

func askerOf(m *ledger.Move) policy.Asker {
	switch {
	case m.Drain > 0:
		return policy.ByDrain
	case m.ByUser:
		return policy.ByUser
	}
	return policy.ByOperator
}

// worthOf rounds a chance up to a quarter, since each change costs the keeper's ledger an entry.
func worthOf(p policy.Prospect) float64 {
	if p.Announced {
		return ledger.Hinted
	}
	return min(math.Ceil(4*p.Chance)/4, ledger.Likely)
}
