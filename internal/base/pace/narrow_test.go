package pace

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStarvedProcessNarrowsUntilItIsCalm(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(12))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		p := &pacer{doublesIn: screens.doublesIn}
		go p.narrow(ctx)
		after := func(waits int, calm time.Duration) int {
			for range waits {
				time.Sleep(cutEvery)
				p.slowDown(2)
			}
			time.Sleep(calm)
			return runtime.GOMAXPROCS(0)
		}
		require.Equal(t, 12, after(1, 2*time.Second), "one wait is not enough")
		require.Equal(t, 3, after(4, 2*time.Second))
		end := Wide()
		require.Equal(t, 12, after(0, 0))
		require.Equal(t, 12, after(0, 2*time.Second))
		end()
		require.Equal(t, 3, after(0, 8*time.Second))
		require.Equal(t, 12, after(0, 15*time.Second))
	})
}
