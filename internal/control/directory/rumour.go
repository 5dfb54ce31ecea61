package directory

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// pursue asks the site at which the desktop is said to be, and tells it so in case it has forgotten (N10).
func (q *Questions) pursue(turn int) {
	rumour, ok := q.node.State().Rumoured(q.record())
	if !ok {
		return
	}
	if q.pursuit == 0 {
		q.pursuit = q.node.Rand.Uint64() | 1
	}
	q.pursued("", Located{Sighting: ledger.Sighting{Name: q.name}}) // in case no word is needed any more
	at := rumour.Site
	if q.node.State().Vanished(at) {
		at = q.node.State().Registrar(q.name)
	} else {
		q.node.SendSite(at, turn, Overtaken{rumour})
	}
	q.node.SendSite(at, turn, Locate{Search: q.pursuit, Seeker: q.node.Self.Node, Name: q.name, After: math.MaxUint64})
}

// pursued takes no word of a desktop that is held, which may yet give way to this site's.
func (q *Questions) pursued(by cluster.Site, l Located) {
	if c := (ledger.Pursue{By: by, Sighting: l.Sighting}); !l.Unproven && c.Decides(q.node.State()) {
		q.propose(c)
	}
}
