package receive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

func TestASenderHearsOfSlowWorkUntilThatSeemsToHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e effort
		var heard []time.Time
		stop := reassure(t.Context(), e.slow, func(any) error {
			heard = append(heard, time.Now())
			return nil
		})
		time.Sleep(time.Minute + time.Second)
		e.begin()
		began := time.Now()
		time.Sleep(2 * longestEffort)
		stop()
		last := began
		for _, at := range heard {
			require.WithinRange(t, at, last, last.Add(protocol.SilentAtMost/2))
			last = at
		}
		require.WithinDuration(t, began.Add(longestEffort), last, reassureEvery)
	})
}

func TestASenderHearsNoMoreOfWorkThatOutlastsItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended, last := time.Now().Add(time.Minute), time.Now()
		ctx, cancel := context.WithDeadline(t.Context(), ended)
		defer cancel()
		stop := reassure(ctx, func() bool { return true }, func(any) error {
			last = time.Now()
			return nil
		})
		time.Sleep(time.Hour)
		stop()
		require.WithinDuration(t, ended, last, reassureEvery)
	})
}
