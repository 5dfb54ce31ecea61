package directory

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Sites answer a review at different times, so a twin can move from one that has yet to answer to one that has.
// Neither then says that it has the desktop, but the first places it at the second, in an epoch which that had not reached (N6).

// trails are what the answers have said of this site's residents, by name. A new leader has none, and so asks more sites than it need.
type trails map[string]*trail

type trail struct {
	reached map[cluster.Site]cluster.Epoch // by each site's own record
	placed  map[cluster.Site]cluster.Epoch // there, by any other's
}

// read takes in a part of a site's roll.
func (all trails) read(state *ledger.State, by cluster.Site, roll []ledger.Sighting) {
	for _, seen := range roll {
		if d := state.Desktop(seen.Name); d.Presence != ledger.Resident || d.Spec.ID != seen.ID {
			continue
		}
		t := all[seen.Name]
		if t == nil {
			t = &trail{map[cluster.Site]cluster.Epoch{}, map[cluster.Site]cluster.Epoch{}}
			all[seen.Name] = t
		}
		if t.reached[by] = seen.Epoch; seen.Site != state.Site && !seen.Deleted {
			t.placed[seen.Site] = max(t.placed[seen.Site], seen.Epoch)
		}
	}
}

// leads returns where a twin may have come since that site answered. The given site has just ended its answer.
// A sighting in a later epoch than the resident's is a rumour, and is pursued anyway.
func (all trails) leads(state *ledger.State, last cluster.Site) (leads []ledger.Sighting) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		t, d := all[name], state.Desktop(name)
		for _, at := range slices.Sorted(maps.Keys(t.placed)) {
			answered := at == last || slices.Contains(state.Directory.Sites, at) && !slices.Contains(state.Directory.Awaited, at)
			if answered && t.reached[at] < t.placed[at] && t.placed[at] <= d.Unproven {
				leads = append(leads, ledger.Sighting{Name: name, ID: d.Spec.ID, Site: at, Epoch: t.placed[at]})
			}
		}
	}
	return leads
}

// followed forgets the leads that the ledger has taken on.
func (all trails) followed(leads []ledger.Sighting) {
	for _, lead := range leads {
		if t := all[lead.Name]; t != nil {
			t.reached[lead.Site] = lead.Epoch
		}
	}
}
