package api

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// outlook says what is expected of a desktop's user, and if this node is its host, whether it will go ahead of them.
func (s *server) outlook(v describe.View) *apiv1.Outlook {
	o := new(apiv1.Outlook)
	for _, trip := range (*policy.Routine)(v.Travels()).Week(time.Now(), v.Scale) {
		o.Trips = append(o.Trips, &apiv1.ExpectedTrip{To: string(trip.To), Time: timestamppb.New(trip.At), Chance: trip.Chance})
	}
	if p, stays := s.Advance(v.Name); stays != nil {
		o.StaysBecause = stays.Error()
	} else if !p.Goes.IsZero() {
		o.GoesAheadTo, o.GoesAhead = string(p.Site), timestamppb.New(p.Goes)
	}
	return o
}
