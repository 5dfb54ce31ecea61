package census

import (
	"maps"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// TracesIn returns what a ledger knows of a user's name, apart from its own desktops and tokens.
func TracesIn(state *ledger.State, user string) *apiv1.ListDesktopsResponse {
	return &apiv1.ListDesktopsResponse{
		UserSites: state.KeptElsewhere(user), UserGeneration: state.Generations[user], UserSequels: state.MergedUsers[user],
	}
}

// AddTraces adds those of one site to those of all.
func AddTraces(all, answer *apiv1.ListDesktopsResponse) {
	if all.UserSites == nil {
		all.UserSites, all.UserSequels = map[string]uint64{}, map[uint64]uint64{}
	}
	maps.Copy(all.UserSequels, answer.GetUserSequels())
	for site, generation := range answer.GetUserSites() {
		all.UserSites[site] = max(all.GetUserSites()[site], generation)
	}
	all.UserGeneration = max(all.GetUserGeneration(), answer.GetUserGeneration())
}
