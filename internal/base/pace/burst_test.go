package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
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

func TestWritersAreAdmittedNoFasterThanAPortCarriesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const port, write = 125e6 / 2, 4 << 20 // bytes a second to each of two peers, at 1 Gbit/s
		w, began := NewWindow(), time.Now()
		var done time.Time // when the port will have carried all that has been admitted
		for time.Since(began) < time.Minute {
			leave, err := w.Enter(t.Context(), write)
			require.NoError(t, err)
			done = time.Now().Add(max(time.Until(done), 0) + write*time.Second/port)
			time.AfterFunc(time.Until(done), leave)
		}
		backlog := time.Until(done)
		time.Sleep(backlog + time.Second)
		openbug.Shows(t, "write-storm-starves-desktops", func(t openbug.T) { require.Less(t, backlog, time.Second) })
	})
}
