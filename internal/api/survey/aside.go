package survey

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var doubts = map[ledger.Doubt]string{
	ledger.Damaged:  "are damaged, and may be the best that is left",
	ledger.Unlisted: "its ledger does not list",
	ledger.Stale:    "have moved, in changes that its ledger has lost",
	ledger.Later:    "may be later than the disks that their desktops went on from",
	ledger.Namesake: "belong to earlier desktops of these names",
}

// asideAlarms names the copies that the site's nodes have set aside. It is called on the loop.
func (s *Surveyor) asideAlarms(found *alarm.List) {
	state := s.Site.Agent.State()
	asides := map[cluster.Node][]ledger.Aside{}
	maps.Copy(asides, state.Asides)
	asides[s.Self] = s.Site.Agent.Copies().Aside()
	for node, copies := range asides {
		for _, c := range copies {
			if !state.LockedOut(node) {
				found.NoteAs(alarm.CopiesSetAside, fmt.Sprintf("%s has set aside copies of disks that %s (they are in the folder aside of its data_dir: "+
					"save one with 'driftdesk node export', or remove it)", node, cmp.Or(doubts[c.Doubt], doubts[ledger.Unlisted])), c.Name, realOne(state, c))
			}
		}
	}
}

// realOne names a copy's desktop, and for a stale one also the site at which the real one was last seen.
func realOne(state *ledger.State, c ledger.Aside) string {
	if d := state.Desktop(c.Name); c.Doubt == ledger.Stale && d.Spec.ID == c.ID && d.Presence == ledger.Away {
		return fmt.Sprintf("%s (at %s)", c.Name, d.Site)
	}
	return c.Name
}
