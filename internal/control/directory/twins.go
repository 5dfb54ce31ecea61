package directory

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// askTwins asks each site that may have a twin of the desktop what it has (N6). A lost site has nothing.
func (q *Questions) askTwins(turn int) {
	rec := q.record()
	if q.twinSearch == 0 && len(rec.Twins) > 0 {
		q.twinSearch = q.node.Rand.Uint64() | 1
	}
	for _, twin := range rec.Twins {
		_, confirmed := rec.Rival(twin.Site)
		if q.node.State().Vanished(twin.Site) {
			q.heardOfTwin(twin.Site, Located{Sighting: ledger.Sighting{Name: q.name}})
		} else if rec.Attempt == nil {
			q.node.SendSite(twin.Site, turn, Locate{
				Search: q.twinSearch, Seeker: q.node.Self.Node, Name: q.name, After: math.MaxUint64, Twin: rec.ProvenEpoch(), Yielding: rec.Rivalled && !confirmed,
			})
		}
	}
}

func (q *Questions) heardOfTwin(by cluster.Site, l Located) {
	state, rec := q.node.State(), q.record()
	word := ledger.Confront{By: by, Sighting: l.Sighting, Stance: l.Stance}
	if word.Stance.Proven == 0 && !l.Unproven { // from protocol version 5
		word.Stance = ledger.Stance{Proven: l.Epoch, Lineage: l.Descent.Lineage}
	}
	switch settle := (ledger.SettleTwin{By: by, Sighting: l.Sighting, Contests: word.Owns(rec)}); {
	case word.Owns(rec) && state.Version < ledger.Version6: // which cannot hold a desktop, and so stops it
		if !rec.Unmatched && !l.Unproven && !l.Stance.Rivalled && settle.Decides(state) {
			q.propose(settle)
		}
	case word.Owns(rec):
		if delete(q.gone, by); word.Decides(state) {
			q.propose(word)
		}
	case rec.Rivalled:
		if q.hasStopped(by) && word.Decides(state) {
			q.propose(word)
		}
	case settle.Decides(state):
		q.propose(settle)
	}
}

// hasStopped reports whether the process of a twin that has gone has lost its lease too (L2).
func (q *Questions) hasStopped(at cluster.Site) bool {
	if _, confirmed := q.record().Rival(at); !confirmed {
		return true
	}
	since, ok := q.gone[at]
	if !ok {
		q.gone[at] = q.node.Now()
	}
	return ok && q.node.Now().Sub(since) > consensus.Lease+consensus.Lease/20
}

// answerTwin adds to the answer for a site that has the desktop too, and reports false if that must ask again, after a cutover or a recovery.
// The ledger records the twin, so as to hear of an operator's choice, and to overrule it once it has gone.
func (d *Directory) answerTwin(q Locate, l *Located) bool {
	rec, at := d.node.State().Desktop(q.Name), q.Seeker.Site()
	if rec.Presence == ledger.Resident {
		l.Sighting, l.Stance, l.Contests = rec.Sighting(), rec.Stance(at), rec.InUse() && !rec.Held
		if twin, _ := rec.Twin(at); twin.Epoch < q.Twin && !q.Yielding {
			port.ProposeOnce(d.node, ledger.NoteTwin{Sighting: ledger.Sighting{Name: q.Name, Site: at, Epoch: q.Twin}}, nil)
		}
	}
	return rec.Attempt == nil && rec.Recovery == nil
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
