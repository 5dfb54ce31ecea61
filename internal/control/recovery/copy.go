package recovery

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// PlanCopy returns the desktop that is to be copied under a new name, given what is known of its own. A site that is silent counts as lost.
// A copy gives nothing up, so it waits for no lease and no other site.
func PlanCopy(state *ledger.State, known Sightings, name, as string) (Lost, error) {
	known.At = slices.Concat(known.At, known.Unreachable)
	lost, last := known.Lost(), known.highest(name)
	switch {
	case last.Epoch == 0 || last.Deleted:
		return Lost{}, refuse("no site that answers has a standby of a desktop named %s", name)
	case len(lost) == 0:
		return Lost{}, refuse("desktop %s is at site %s, which answers: copy it with 'driftdesk desktop export' and 'import'", name, known.latest(name).Site)
	case len(lost[0].Checkpoints) == 0:
		return Lost{}, refuse("no node that answers has a checkpoint of desktop %s", name)
	}
	silent := func(name string) bool {
		return slices.Contains(known.Unreachable, state.Registrar(name)) || state.Bequeathed(name)
	}
	if !silent(as) {
		return lost[0], nil
	}
	var free []string
	for i := 1; len(free) < 2 && i < 1000; i++ {
		if other := fmt.Sprint(as, i); !silent(other) {
			free = append(free, other)
		}
	}
	return Lost{}, refuse("the name %s cannot be granted without a site that is silent: choose another (sites that answer grant %s)", as, prose.Enumerate(free))
}
