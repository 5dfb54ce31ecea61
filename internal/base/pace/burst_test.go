package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstsTakeTurnsAndOneThatIsStuckHoldsUpNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWindow(), time.Now()
		first, err := w.Enter(t.Context(), burstWindow)
		require.NoError(t, err)
		time.AfterFunc(piece, first)
		stuck, err := w.Enter(t.Context(), burstWindow)
		require.NoError(t, err)
		require.Equal(t, piece, time.Since(began))
		last, err := w.Enter(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, piece+burstWithin, time.Since(began))
		stuck()
		last()
		require.Zero(t, w.slow)
	})
}
