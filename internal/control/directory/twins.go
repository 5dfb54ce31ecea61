package directory

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// askTwins asks each site that may have a twin of the desktop what it has (N6). A lost site has nothing.
func (q *Questions) askTwins(turn int) {
	if q.twinSearch == 0 && len(q.record().Twins) > 0 {
		q.twinSearch = q.node.Rand.Uint64() | 1
	}
	for _, twin := range q.record().Twins {
		if q.node.State().Vanished(twin.Site) {
			q.settleTwin(ledger.SettleTwin{By: twin.Site, Sighting: ledger.Sighting{Name: q.name}})
		} else if q.record().Attempt == nil {
			q.node.SendSite(twin.Site, turn, Locate{Search: q.twinSearch, Seeker: q.node.Self.Node, Name: q.name, After: math.MaxUint64, Twin: q.record().Sighting().Epoch, Exit: q.record().Exit(twin.Site)})
		}
	}
}

func (q *Questions) settleTwin(c ledger.SettleTwin) {
	if c.Decides(q.node.State()) {
		q.propose(c)
	}
}

// exitFor returns what may show the seeker that its desktop is stale. The ledger records the twin first, so as to overrule it once it has gone.
func (d *Directory) exitFor(q Locate) (_ ledger.Exit, contests bool) {
	rec, at := d.node.State().Desktop(q.Name), q.Seeker.Site()
	if q.Twin == 0 || rec.Presence != ledger.Resident {
		return ledger.Exit{}, false
	}
	if twin, _ := rec.Twin(at); twin.Epoch < q.Twin {
		port.ProposeOnce(d.node, ledger.NoteTwin{Sighting: ledger.Sighting{Name: q.Name, Site: at, Epoch: q.Twin}}, nil)
		return ledger.Exit{}, false
	} else if rec.Outlived == at { // a move that only a backup has must not end what has run since
		return ledger.Exit{}, false
	}
	return rec.Exit(at), d.node.State().Contests(q.Name, q.Exit)
}

// Overtaken tells a desktop's site that another has seen it there in a later epoch than it claims.
type Overtaken struct{ ledger.Sighting }

// Greeted takes the sighting with which a node offers this site a copy of a desktop.
func (d *Directory) Greeted(from cluster.Node, seen ledger.Sighting) {
	d.correct(from, seen, d.node.State().Desktop(seen.Name).Sighting())
}

// correct answers a node's claim to a desktop that is behind what is known. The claim may only be late, which that node's ledger can tell.
func (d *Directory) correct(owner cluster.Node, claimed, known ledger.Sighting) {
	if owner != "" && known.ID == claimed.ID && known.Site == claimed.Site && known.Epoch > claimed.Epoch {
		d.node.Send(owner, Overtaken{known})
	}
}

func (d *Directory) overtaken(msg Overtaken) {
	if c := ledger.Outrank(msg); c.IsNews(d.node.State()) {
		port.ProposeOnce(d.node, c, nil)
	} else if c := ledger.Seek(msg); c.IsNews(d.node.State()) {
		port.ProposeOnce(d.node, c, nil)
	}
}
