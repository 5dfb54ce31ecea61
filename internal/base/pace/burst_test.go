package pace

import (
	"sync"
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
		require.Zero(t, w.wanted)
	})
}

// Each desktop writes 48 MiB as soon as it has booted, on a node that takes 100 MiB a second.
func TestACrowdOfBootsMakesNoWriteWaitLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const part, parts, takes = 4 << 20, 12, 40 * time.Millisecond
		w := NewWindow()
		boots, disk := NewBoots(w), make(chan struct{}, 1)
		boots.gate.pacer = newPacer()
		var crowd sync.WaitGroup
		longest := make([]time.Duration, 40)
		for i := range longest {
			crowd.Go(func() {
				boots.Admit(t.Context())()
				time.Sleep(showsIn / 2)
				for range parts {
					began := time.Now()
					leave, _ := w.Enter(t.Context(), part)
					disk <- struct{}{}
					time.Sleep(takes)
					<-disk
					leave()
					longest[i] = max(longest[i], time.Since(began))
				}
			})
		}
		crowd.Wait()
		for _, wait := range longest {
			require.Less(t, wait, 500*time.Millisecond)
		}
	})
}
