package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seeds     = flag.Uint64("seeds", 6, "how many seeds TestSeeds runs")
	plays     = flag.Uint64("plays", 1, "how many seeds each scripted test runs")
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	replay    = flag.Bool("replay", false, "run only the first seed, and print its trace")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // worlds are small and short-lived
	m.Run()
}

// eachSeed runs count seeds on all cores, and says how to replay those that fail.
func eachSeed(t *testing.T, count uint64, run func(seed uint64, trace io.Writer) error) {
	t.Helper()
	if *replay {
		require.NoError(t, run(*firstSeed, os.Stdout))
		return
	}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	failures := make([]error, count)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				failures[i] = run(*firstSeed+i, nil)
			}
		})
	}
	workers.Wait()
	if err := errors.Join(failures...); err != nil {
		t.Fatalf("%v\nreplay with: go test ./internal/lab/sim -run '^%s$' -replay -seed N", err, t.Name())
	}
}

func TestSeeds(t *testing.T) { eachSeed(t, *seeds, Run) }

func TestSeedGivesTheSameTraceTwice(t *testing.T) {
	eachSeed(t, min(*seeds, 10), func(seed uint64, _ io.Writer) error {
		var first, second bytes.Buffer
		if err := errors.Join(Run(seed, &first), Run(seed, &second)); err != nil {
			return err
		}
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			return fmt.Errorf("seed %d gave traces of %d and %d bytes that differ", seed, first.Len(), second.Len())
		}
		return nil
	})
}
