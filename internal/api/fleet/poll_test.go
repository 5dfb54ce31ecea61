package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAPollEndsOnceItsSiteIsHeardToRunTheReleaseBefore(t *testing.T) {
	const heardAfter = 120 * time.Millisecond
	members, err := cluster.NewRoster([]cluster.Contact{{Node: "old/1"}, {Node: "old/2"}, {Node: "old/3"}})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		f := &Fleet{Roster: members, Speaks: func(n cluster.Node) int {
			if n == "old/1" && time.Since(began) > heardAfter {
				return ledger.Version6 - 1
			}
			return 0
		}}
		answer, err := f.pollUnlessOlder(t.Context(), "old", func(ctx context.Context, _ []cluster.Node) (directory.Polled, error) {
			return directory.Polled{}, clock.Sleep(ctx, AnswerWithin)
		})
		require.NoError(t, err)
		require.Zero(t, answer)
		require.LessOrEqual(t, time.Since(began), heardAfter+hailEvery)
	})
}
