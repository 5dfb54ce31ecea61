package forecast

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// queue has moves wait for the cores of their two sites, in the order of their requests. Links and cores work side by side, so the slower decides.
func (d drag) queue(moves []*apiv1.Move, sites []*apiv1.SiteMeasures, due time.Duration) {
	costs, free := map[string]time.Duration{}, map[string]time.Time{}
	for _, s := range sites {
		costs[s.GetName()] = s.GetMoveCost().AsDuration()
	}
	byRequest := func(a, b *apiv1.Move) int { return a.GetRequested().AsTime().Compare(b.GetRequested().AsTime()) }
	for _, m := range slices.SortedStableFunc(slices.Values(moves), byRequest) {
		asked, took := m.GetRequested().AsTime(), m.GetTook().AsDuration()
		if took == 0 { // the desktop had gone ahead
			continue
		}
		for _, site := range [...]string{m.GetFrom(), m.GetTo()} {
			wait := max(free[site].Sub(asked), 0) + costs[site]
			free[site], took = asked.Add(wait), max(took, wait)
		}
		if m.Took = durationpb.New(took); m.GetEnded() != nil {
			m.Ended = timestamppb.New(asked.Add(took))
		}
		if took > due && m.GetPunctuality() == apiv1.Punctuality_PUNCTUALITY_ON_TIME {
			d.blame(m)
		}
	}
}
