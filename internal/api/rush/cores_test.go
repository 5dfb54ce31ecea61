package rush

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestAMovesCostIsWhatItsSitesCoresShow(t *testing.T) {
	for name, c := range map[string]struct {
		periods, moves int // in each of a rush's eight periods
		each           float64
		cost           time.Duration
	}{
		"three quarters are spare, and last for 150 moves": {96, 100, 0.005, 6 * time.Second},
		"only noise":            {96, 100, 0, 0},
		"too few moves":         {96, 1, 0.3, 0},
		"nodes have just begun": {4, 100, 0.005, 0},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var uses []*apiv1.CoreUse
		var moves []*apiv1.Move
		for i := range c.periods {
			start, arrived := time.Unix(int64(i)*900, 0), 0
			if i >= 2 && i < 10 {
				arrived = c.moves
			}
			for range arrived {
				moves = append(moves, &apiv1.Move{From: "home", To: "town", State: apiv1.MoveState_MOVE_STATE_ARRIVED, Ended: timestamppb.New(start.Add(time.Minute))})
			}
			for range 3 {
				busy := 0.2 + random.Float64()/10 + c.each*float64(arrived)
				uses = append(uses, &apiv1.CoreUse{Start: timestamppb.New(start), Length: durationpb.New(15 * time.Minute), Busy: busy})
			}
		}
		require.InDelta(t, c.cost, MoveCost(&apiv1.SiteMeasures{Name: "town", CoreUse: MeanCoreUse(uses)}, moves), float64(c.cost)/20, name)
		require.Zero(t, MoveCost(&apiv1.SiteMeasures{Name: "elsewhere", CoreUse: MeanCoreUse(uses)}, moves), name)
	}
}
