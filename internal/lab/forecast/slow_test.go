package forecast

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestMovesThatWereLateWithRoomOnTheirLinksAreExpectedToBeLateAgain(t *testing.T) {
	m := city(100, 2, 1, 1, 5e6)
	require.EqualValues(t, 100, share(forecast(t, m, nil)))
	m.SlowRoutes = []*apiv1.SlowRoute{{Site: "centre-0", OtherSite: "suburb-0", Moves: 50, Late: 40, Wait: durationpb.New(time.Hour)}}
	f := forecast(t, m, &apiv1.ForecastRushRequest{LinkMbit: map[string]float64{"centre-0": 1000}})
	require.EqualValues(t, 60, share(f))
	require.Len(t, f.GetLate(), 80)
	withRoom := map[string]uint32{}
	for _, s := range f.GetSites() {
		withRoom[s.GetSite()] = s.GetLateWithRoom()
		require.LessOrEqual(t, s.GetNeededMbit(), s.GetMbit(), "no faster link would help")
	}
	require.Equal(t, map[string]uint32{"centre-0": 80, "suburb-0": 80, "suburb-1": 0}, withRoom)
}
