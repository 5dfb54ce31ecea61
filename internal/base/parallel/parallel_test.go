package parallel

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestEachIndexIsInOnePartEvenAfterAnError(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, size := rapid.IntRange(0, 2000).Draw(t, "n"), rapid.IntRange(1, 300).Draw(t, "size")
		bad, failure := rapid.IntRange(0, 2*n).Draw(t, "bad"), errors.New("bad")
		visits := make([]int, n)
		var oversize atomic.Bool
		err := Chunks(n, size, func(from, to int) error {
			if to-from > size {
				oversize.Store(true)
			}
			for i := from; i < to; i++ {
				visits[i]++
			}
			if from <= bad && bad < to {
				return failure
			}
			return nil
		})
		require.Equal(t, bad < n, errors.Is(err, failure))
		require.False(t, oversize.Load())
		for i, count := range visits {
			require.Equal(t, 1, count, "index %d", i)
		}
	})
}
