package site

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// askTwins asks each site that may have a twin of the desktop what it has (N6). A lost site has nothing.
func (e *task) askTwins() {
	if e.twinSearch == 0 && len(e.record.Twins) > 0 {
		e.twinSearch = e.agent.cfg.Rand.Uint64() | 1
	}
	for _, twin := range e.record.Twins {
		if e.agent.ledger.Vanished(twin.Site) {
			e.settleTwin(ledger.SettleTwin{By: twin.Site, Sighting: ledger.Sighting{Name: e.name}})
		} else if e.record.Attempt == nil {
			e.agent.node.SendSite(twin.Site, e.turn, Locate{Search: e.twinSearch, Seeker: e.agent.cfg.Self.Node, Name: e.name, After: math.MaxUint64, Twin: e.record.Sighting().Epoch})
		}
	}
}

func (e *task) settleTwin(c ledger.SettleTwin) {
	if c.Decides(e.agent.ledger.State) {
		e.propose(c)
	}
}

// exitFor returns what may show the seeker that its desktop is stale. The ledger records the twin first, so as to overrule it once it has gone.
func (a *Agent) exitFor(q Locate) ledger.Exit {
	rec, at := a.ledger.Desktop(q.Name), q.Seeker.Site()
	if q.Twin == 0 || rec.Presence != ledger.Resident {
		return ledger.Exit{}
	}
	if twin, _ := rec.Twin(at); twin.Epoch < q.Twin {
		port.ProposeOnce(a.node, ledger.NoteTwin{Sighting: ledger.Sighting{Name: q.Name, Site: at, Epoch: q.Twin}}, nil)
		return ledger.Exit{}
	}
	return rec.Exit(at)
}
