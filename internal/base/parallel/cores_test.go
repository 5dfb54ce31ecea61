package parallel

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestThreadsOnOtherCoresAreNoCrowd(t *testing.T) {
	for name, c := range map[string]struct {
		load
		want float64
	}{
		"the whole machine":             {load{threads: 90, cores: 32}, 90},
		"our cores idle, the rest full": {load{threads: 90, cores: 8, confined: true, ours: 2, others: 24}, 2},
		"our cores full, the rest idle": {load{threads: 40, cores: 8, confined: true, ours: 8}, 40},
		"all cores just full":           {load{threads: 32, cores: 8, confined: true, ours: 8, others: 24}, 8},
	} {
		require.Equal(t, c.want, c.onOurCores(), name)
	}
}

func TestAProcessKnowsWhetherItIsConfined(t *testing.T) {
	var g gauge
	g.count()
	g.measure()
	require.Positive(t, g.threads)
	require.GreaterOrEqual(t, len(g.times), runtime.NumCPU())
	require.Equal(t, len(g.times) > runtime.NumCPU(), g.confined)
}

func TestHelpersLeaveAProcessorFree(t *testing.T) {
	const processors = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processors))
	synctest.Test(t, func(t *testing.T) {
		var inside atomic.Int64
		release := make(chan struct{})
		call := func() {
			_ = Chunks(100, 1, func(int, int) error {
				inside.Add(1)
				<-release
				return nil
			})
		}
		go call()
		synctest.Wait()
		first := inside.Load()
		require.Less(t, first, int64(processors))
		go call()
		synctest.Wait()
		require.Greater(t, inside.Load(), first, "a caller always works")
		require.LessOrEqual(t, inside.Load(), int64(processors))
		close(release)
	})
}
