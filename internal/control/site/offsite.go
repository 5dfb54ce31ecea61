package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// Evicted tells a desktop's site that another has given up its standby, for whatever reason.
// It is not confirmed, since the host's next renewal of the copy would show the same.
type Evicted struct{ Name, ID string }

// evictedGap spaces the three nodes that each say so, to outlast an election or the end of a cutover at the desktop's site.
const evictedGap = 3 * time.Second

// reportEviction follows a record that has just replaced was.
func (a *Agent) reportEviction(was, rec *ledger.Desktop) {
	gone := len(rec.Replicas) == 0 && was.Presence == ledger.Away && rec.Presence == ledger.Away && was.Spec.ID == rec.Spec.ID
	if !gone || a.ledger.Version < ledger.Version6 || rec.Site == a.site() {
		return
	}
	if turn := slices.Index(was.Copies(), a.cfg.Self.Node); turn >= 0 {
		a.cfg.Loop.After(time.Duration(turn)*evictedGap, func() {
			if _, again := a.folders.Checkpoint(rec.Name, rec.Spec.ID); !again || len(a.ledger.Desktop(rec.Name).Replicas) == 0 { // or the news would disown a later copy
				a.node.SendSite(rec.Site, turn, Evicted{rec.Name, rec.Spec.ID})
			}
		})
	}
}

func (a *Agent) evictedCame(from cluster.Site, msg Evicted) {
	if c := (ledger.Uncover{Name: msg.Name, ID: msg.ID, Site: from}); c.IsNews(a.State()) {
		port.ProposeOnce(a.node, c, nil)
	}
}
