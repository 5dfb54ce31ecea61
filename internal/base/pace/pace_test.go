package pace

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	piece     = 10 * time.Millisecond
	tolerance = 50 * time.Millisecond
)

func newPacer() *pacer { return &pacer{doublesIn: time.Second} }

// busy runs workers for a while, as waits are reported, and returns how many of them were working on average.
func busy(s *Signal, workers int, length time.Duration, wait func() time.Duration) float64 {
	var all sync.WaitGroup
	var mu sync.Mutex
	var worked time.Duration
	end := time.Now().Add(length)
	for range workers {
		all.Go(func() {
			for time.Now().Before(end) {
				p := s.pacer.begin()
				time.Sleep(piece)
				mu.Lock()
				worked += piece
				mu.Unlock()
				p.End()
			}
		})
	}
	for time.Now().Before(end) {
		s.Waited(wait())
		time.Sleep(piece)
	}
	all.Wait()
	return worked.Seconds() / length.Seconds()
}

func always(wait time.Duration) func() time.Duration { return func() time.Duration { return wait } }

// spiky is mostly quick, as a disk is that bulk work shares.
func spiky() func() time.Duration {
	count := 0
	return func() time.Duration {
		if count++; count%5 == 0 {
			return 4 * tolerance
		}
		return time.Millisecond
	}
}

func TestWorkYieldsToWaitsAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Signal{pacer: newPacer(), tolerance: tolerance}
		require.InDelta(t, 8, busy(s, 8, 5*time.Second, always(tolerance/2)), 0.01, "calm")
		busy(s, 8, 2*time.Second, spiky())
		require.InDelta(t, leastShare, busy(s, 8, 20*time.Second, spiky()), leastShare/4, "it yields, and does not starve")
		require.InDelta(t, leastShare, busy(s, 1, 20*time.Second, spiky()), leastShare/4, "so does a lone worker")
		busy(s, 8, 5*time.Second, always(0))
		require.InDelta(t, 8, busy(s, 8, time.Second, always(0)), 0.01, "calm again")
	})
}

func TestADiskThatIsAlwaysSlowHoldsNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Signal{pacer: newPacer(), tolerance: tolerance}
		busy(s, 4, 3*usualOver, always(6*tolerance))
		require.InDelta(t, 4, busy(s, 4, 5*time.Second, always(6*tolerance)), 0.01)
	})
}

func TestASmallPieceRestsLittleBesideLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		large := p.begin()
		p.slowDown(2)
		time.Sleep(100 * piece)
		p.slowDown(2)
		small := p.begin()
		time.Sleep(piece)
		small.End()
		require.LessOrEqual(t, time.Since(small.began), 2*piece)
		large.End()
	})
}

func TestAGateSpacesStartsOnlyWhileDesktopsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 10
		g := NewGate(piece)
		g.pacer = newPacer()
		pass := func() time.Duration {
			var all sync.WaitGroup
			began := time.Now()
			for range crowd {
				all.Go(func() { g.Wait(t.Context()) })
			}
			all.Wait()
			return time.Since(began)
		}
		require.Zero(t, pass())
		for range 4 {
			time.Sleep(cutEvery)
			g.pacer.slowDown(2)
		}
		require.Greater(t, pass(), 2*crowd*piece)
	})
}

func TestASteadyGateSpacesACrowdEvenWhileCalm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 100
		g, began := NewSteadyGate(piece), time.Now()
		g.pacer = newPacer()
		g.Wait(t.Context())
		require.Zero(t, time.Since(began))
		var all sync.WaitGroup
		for range crowd {
			all.Go(func() { g.Wait(t.Context()) })
		}
		all.Wait()
		require.InEpsilon(t, crowd*piece, time.Since(began), 0.1)
	})
}
