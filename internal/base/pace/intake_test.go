package pace

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The disk ends 100 jobs a second, and the nodes would start 400.
func TestACrowdOfCreatesOnlyQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, each, syncs, takes = 40, 50, 2, 5 * time.Millisecond
		disk, began := make(sharedDisk, 1), time.Now()
		var crowd sync.WaitGroup
		longest := make([]time.Duration, nodes*each)
		for node := range slices.Chunk(longest, each) {
			in := NewIntake()
			in.pacer = newPacer()
			signal := &Signal{pacer: in.pacer, tolerance: Syncs.tolerance}
			for i := range node {
				crowd.Go(func() {
					end, _ := in.Admit(t.Context())
					defer end()
					for range syncs {
						began := time.Now()
						disk.work(takes)
						signal.Waited(time.Since(began))
						node[i] = max(node[i], time.Since(began))
					}
				})
			}
		}
		crowd.Wait()
		require.Less(t, slices.Max(longest), time.Second)
		require.Less(t, time.Since(began), nodes*each*syncs*takes*11/10, "the disk was left idle")
	})
}

func TestASlowJobKeepsItsTurnWhileTheProcessStaysStrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, began := NewIntake(), time.Now()
		in.pacer = newPacer()
		for at := time.Second / 2; at < 2*LongestIntake; at += time.Second {
			defer time.AfterFunc(at, func() { in.pacer.slowDown(dire) }).Stop()
		}
		in.pacer.slowDown(dire)
		_, err := in.Admit(t.Context())
		require.NoError(t, err)
		end, err := in.Admit(t.Context())
		require.NoError(t, err)
		require.Equal(t, LongestIntake, time.Since(began))
		end()
	})
}

func TestAJobThatIsStuckOrGivenUpHoldsUpNoOtherForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, began := NewIntake(), time.Now()
		in.pacer = newPacer()
		in.pacer.slowDown(dire)
		_, err := in.Admit(t.Context())
		require.NoError(t, err)

		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = in.Admit(impatient)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		end, err := in.Admit(t.Context())
		require.NoError(t, err)
		require.Equal(t, intakeWithin, time.Since(began))
		end()
	})
}
