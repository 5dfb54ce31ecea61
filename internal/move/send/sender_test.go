package send

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/session"
)

func TestAMoveAsksForAnotherKeeperOnceItsOwnHasBeenOutOfReachFor15Seconds(t *testing.T) {
	roster, err := cluster.NewRoster([]cluster.Contact{{Node: "b/1", Address: "b1:1"}, {Node: "b/2", Address: "b2:1"}, {Node: "b/3", Address: "b3:1"}})
	require.NoError(t, err)
	for failure, instead := range map[error]cluster.Node{session.ErrOutOfReach: "b/2", os.ErrDeadlineExceeded: ""} {
		synctest.Test(t, func(t *testing.T) {
			s := &sender{mover: new(Mover), log: slog.New(slog.DiscardHandler), route: session.NewStreams(move.Config{Roster: roster}).Route("b", "", "b/1")}
			asksAfter := func(wait time.Duration) cluster.Node {
				time.Sleep(wait)
				s.failed(goal{move: "m"}, failure)
				return s.route.Named()
			}
			require.Empty(t, asksAfter(0))
			require.Empty(t, asksAfter(14*time.Second))
			require.Equal(t, instead, asksAfter(time.Second))
		})
	}
}
