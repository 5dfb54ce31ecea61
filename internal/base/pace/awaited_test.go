package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAwaitedWorkHasMostOfTheShareAndAddsNothingToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share, repairs, length = 0.5, 8, time.Minute
		p := &pacer{doublesIn: 1000 * time.Hour, share: share, cut: time.Now()}
		var all sync.WaitGroup
		var awaited, other atomic.Int64
		end := time.Now().Add(length)
		work := func(parts int, worked *atomic.Int64) {
			for time.Now().Before(end) {
				begun := p.beginWith(parts)
				time.Sleep(piece)
				worked.Add(int64(piece))
				begun.End()
			}
		}
		all.Go(func() { work(awaitedParts, &awaited) })
		for range repairs {
			all.Go(func() { work(1, &other) })
		}
		all.Wait()
		require.Greater(t, awaited.Load(), other.Load())
		require.InEpsilon(t, share, time.Duration(awaited.Load()+other.Load()).Seconds()/length.Seconds(), 0.25)
	})
}
