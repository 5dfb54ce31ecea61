package crowd

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/local"
)

func TestEagerClientsOfANodeWithoutALeaseAreHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lapsed, began := New(), errors.New("no lease"), time.Now()
		for range promptRefusals {
			require.ErrorIs(t, c.Admit(t.Context(), func() error { return lapsed }), lapsed)
		}
		require.Zero(t, time.Since(began), "a few clients are refused at once")

		require.NoError(t, c.Admit(t.Context(), func() error {
			if time.Since(began) < holdFor/2 {
				return lapsed
			}
			return nil
		}), "a call that was held is served if the lease has come back")
		require.Equal(t, holdFor, time.Since(began))
	})
}

func TestWatchesOfWaitingMovesShareABudget(t *testing.T) {
	c := New()
	c.Watch()
	require.Equal(t, local.LookEvery, c.LookAgain(true), "a lone watch is prompt")
	var ends []func()
	for range 299 {
		ends = append(ends, c.Watch())
	}
	require.InDelta(t, waitingLooks, 300/c.LookAgain(true).Seconds(), 1)
	require.Equal(t, local.LookEvery, c.LookAgain(false), "so is that of a move under way")
	for _, end := range ends {
		end()
	}
	require.Equal(t, local.LookEvery, c.LookAgain(true))
}
