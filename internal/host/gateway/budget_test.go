package gateway

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScreensShareABudgetOnlyWhileCoresAreShort(t *testing.T) {
	const screens, frame, key = 50, 1200, 100
	share, now := math.Inf(1), time.Now()
	b := budget{share: func() float64 { return share }, streams: map[string]*streamer{}}
	require.Zero(t, b.advise(now, "d0", frame, 0))
	require.EqualValues(t, 777, b.advise(now, "d0", frame, 777))

	share = 0.25
	whole := share * perCore * float64(runtime.NumCPU())
	for i := range screens {
		b.advise(now, fmt.Sprint("d", i), frame, 0)
	}
	require.Zero(t, b.advise(now, "d0", frame, 0), "it has just been told")
	require.Zero(t, b.advise(now, "typist", key, 0), "keys are never held back")
	now = now.Add(adviseEvery)
	require.InDelta(t, whole/screens, b.advise(now, "d0", frame, 0), 1)
	require.EqualValues(t, 777, b.advise(now, "d0", frame, 777), "the lower advice counts")
	require.InDelta(t, whole/screens, b.advise(now, "d0", frame, 1<<40), 1)

	now = now.Add(streamingFor)
	b.sweep(now)
	require.InDelta(t, whole, b.advise(now, "d0", frame, 0), 1, "the others have stopped")
}
