package forecast

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/rush"
)

// A drag stands for what the simulator lacks, such as the nodes' cores. On each route, the share of moves
// that were lately late with room on their links is expected to be late again.
type drag struct {
	routes map[[2]string]*apiv1.SlowRoute
	owed   map[[2]string]float64 // late moves, to spread them evenly
	bySite map[string]uint32
}

func newDrag(routes []*apiv1.SlowRoute) drag {
	d := drag{map[[2]string]*apiv1.SlowRoute{}, map[[2]string]float64{}, map[string]uint32{}}
	for _, r := range routes {
		route := rush.Route(r.GetSite(), r.GetOtherSite())
		d.routes[route], d.owed[route] = r, 0.5
	}
	return d
}

// delay makes a move late that the links would carry in time, if it is its turn.
func (d drag) delay(m *apiv1.Move) {
	route := rush.Route(m.GetFrom(), m.GetTo())
	r := d.routes[route]
	if r.GetMoves() == 0 || m.GetPunctuality() != apiv1.Punctuality_PUNCTUALITY_ON_TIME {
		return
	}
	if d.owed[route] += float64(r.GetLate()) / float64(r.GetMoves()); d.owed[route] < 1 {
		return
	}
	d.owed[route]--
	d.blame(m)
	m.Took, m.Ended = r.GetWait(), timestamppb.New(m.GetRequested().AsTime().Add(r.GetWait().AsDuration()))
}

// blame makes a move late for its nodes' sake.
func (d drag) blame(m *apiv1.Move) {
	m.Punctuality = apiv1.Punctuality_PUNCTUALITY_LATE
	d.bySite[m.GetFrom()]++
	d.bySite[m.GetTo()]++
}
