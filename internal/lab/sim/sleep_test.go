package sim

import (
	"io"
	"testing"
)

func TestSeedsWithSleep(t *testing.T) {
	eachSeed(t, *seeds, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			w.sleepy = true
			chaos(w)
		})
	})
}
