package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// A read of a process's command line waits while anything holds its memory map.
func TestAProcessThatCannotBeReadHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck, desktop = 1, 2
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		looks := make(chan int, 100)
		go discover(ctx, func() []int { return []int{stuck, desktop} }, func(pid int, _ history.Instant, left int) int {
			if pid == stuck {
				<-ctx.Done()
			}
			looks <- pid
			return min(left, 3) - 1
		})
		time.Sleep(10 * discoverEvery)
		synctest.Wait()
		require.Len(t, looks, 3, "the other is looked at until it is known, and no more")
	})
}
