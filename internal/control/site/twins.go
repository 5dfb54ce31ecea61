package site

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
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
			e.agent.node.SendSite(twin.Site, e.turn, Locate{Search: e.twinSearch, Seeker: e.agent.cfg.Self.Node, Name: e.name, After: math.MaxUint64, Twin: e.record.Sighting().Epoch, Exit: e.record.Exit(twin.Site)})
		}
	}
}

func (e *task) settleTwin(c ledger.SettleTwin) {
	if c.Decides(e.agent.ledger.State) {
		e.propose(c)
	}
}

// exitFor returns what may show the seeker that its desktop is stale. The ledger records the twin first, so as to overrule it once it has gone.
func (a *Agent) exitFor(q Locate) (_ ledger.Exit, contests bool) {
	rec, at := a.ledger.Desktop(q.Name), q.Seeker.Site()
	if q.Twin == 0 || rec.Presence != ledger.Resident {
		return ledger.Exit{}, false
	}
	if twin, _ := rec.Twin(at); twin.Epoch < q.Twin {
		port.ProposeOnce(a.node, ledger.NoteTwin{Sighting: ledger.Sighting{Name: q.Name, Site: at, Epoch: q.Twin}}, nil)
		return ledger.Exit{}, false
	}
	return rec.Exit(at), a.ledger.Contests(q.Name, q.Exit)
}

// Overtaken tells a desktop's site that another has seen it there in a later epoch than it claims.
type Overtaken struct{ ledger.Sighting }

// Greeted takes the sighting with which a node offers this site a copy of a desktop.
func (a *Agent) Greeted(from cluster.Node, seen ledger.Sighting) {
	a.correct(from, seen, a.ledger.Desktop(seen.Name).Sighting())
}

// correct answers a node's claim to a desktop that is behind what is known. The claim may only be late, which that node's ledger can tell.
func (a *Agent) correct(owner cluster.Node, claimed, known ledger.Sighting) {
	if owner != "" && known.ID == claimed.ID && known.Site == claimed.Site && known.Epoch > claimed.Epoch {
		a.Send(owner, Overtaken{known})
	}
}

func (a *Agent) overtaken(msg Overtaken) {
	if c := ledger.Outrank(msg); c.IsNews(a.ledger.State) {
		port.ProposeOnce(a.node, c, nil)
	}
}
