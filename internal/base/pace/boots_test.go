package pace

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func newBoots() *Boots {
	b := NewBoots(NewWindow(), NewCohort("a"))
	b.gate.pacer, b.syncs = newPacer(), &Signal{pacer: newPacer(), tolerance: Syncs.tolerance}
	return b
}

// A sharedDisk does one thing at a time, for any number of nodes.
type sharedDisk chan struct{}

func (d sharedDisk) work(takes time.Duration) {
	d <- struct{}{}
	time.Sleep(takes)
	<-d
}

// bootCrowd boots desktops that each write parts of 4 MiB, one after another, to one disk. It returns the longest wait.
func bootCrowd(t *testing.T, nodes, each, parts int, takes func() time.Duration) time.Duration {
	return admitCrowd(t, (*Boots).Admit, nodes, each, parts, takes)
}

func admitCrowd(t *testing.T, admit func(*Boots, context.Context) (func(), error), nodes, each, parts int, takes func() time.Duration) time.Duration {
	disk := make(sharedDisk, 1)
	var crowd sync.WaitGroup
	longest := make([]time.Duration, nodes*each)
	seeds := rand.NewPCG(1, 1)
	for node := range slices.Chunk(longest, each) {
		boots := newBoots()
		boots.draw = rand.New(rand.NewPCG(seeds.Uint64(), 1)).Float64
		for i := range node {
			crowd.Go(func() {
				started, _ := admit(boots, t.Context())
				started()
				time.Sleep(slowBurst)
				for range parts {
					began := time.Now()
					leave, _ := boots.window.Enter(t.Context(), 4<<20)
					disk.work(takes())
					leave()
					node[i] = max(node[i], time.Since(began))
				}
			})
		}
	}
	crowd.Wait()
	return slices.Max(longest)
}

func TestACrowdOfBootsMakesNoWriteWaitLong(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, each, parts int
		takes              time.Duration
	}{
		"on one node":                {1, 40, 12, 40 * time.Millisecond},
		"on nodes that share a disk": {15, 4, 32, 15 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				require.Less(t, bootCrowd(t, c.nodes, c.each, c.parts, func() time.Duration { return c.takes }), 500*time.Millisecond)
				work := time.Duration(c.nodes*c.each*c.parts) * c.takes
				require.Less(t, time.Since(began), work*3/2, "the disk was left idle")
			})
		})
	}
}

// The rates are those of rush-hour.toml's set-up, where desktops wrote 500 MiB a second until the disk fell to a third.
func TestNodesThatShareADiskDoNotPileBootsUpWhenItTurnsSlow(t *testing.T) {
	for _, after := range []time.Duration{5 * time.Second, 8 * time.Second, 11 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			longest := bootCrowd(t, 15, 4, 32, func() time.Duration {
				if time.Since(began) < after {
					return 8 * time.Millisecond
				}
				return 24 * time.Millisecond
			})
			require.Less(t, longest, 400*time.Millisecond, "slow after %v", after)
		})
	}
}

// No two of these nodes have a replica of the same desktop, so they take no turns.
func TestACrowdOfBootsOnUnrelatedNodesWhoseSharedDiskTurnsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		longest := bootCrowd(t, 15, 4, 32, func() time.Duration {
			if time.Since(began) < 5*time.Second {
				return 12 * time.Millisecond
			}
			return 36 * time.Millisecond
		})
		openbug.Shows(t, "shared-disk-slows-under-boots", func(t openbug.T) { require.Less(t, longest, 500*time.Millisecond) })
	})
}

func TestABootWaitsForASlowDiskButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited := func(syncs ...time.Duration) time.Duration {
			b, began := newBoots(), time.Now()
			for _, took := range syncs {
				b.syncs.Waited(took)
			}
			_, err := b.Admit(t.Context())
			require.NoError(t, err)
			return time.Since(began)
		}
		require.Zero(t, waited(time.Millisecond))
		require.Equal(t, calmFor, waited(time.Second, time.Millisecond))
		require.Equal(t, 4*time.Second, waited(100*time.Millisecond))
		require.Equal(t, calmWithin, waited(time.Minute))
	})
}

func TestABootWaitsForBurstsAndTheRestThatSlowOnesEarnButNotForEver(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		bursts      int
		each, waits time.Duration
	}{
		"quick ones":                {10, 21 * ms, 350 * ms},
		"quick ones that never end": {1000, 21 * ms, calmWaits * slowBurst},
		"a slow one":                {1, 151 * ms, 700 * ms},
		"a very slow one":           {1, 1001 * ms, 3650 * ms},
		"slow ones that never end":  {100, 301 * ms, calmWithin + mostRest/2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, began := newBoots(), time.Now()
				b.draw = func() float64 { return 0.5 }
				var writer sync.WaitGroup
				defer writer.Wait()
				writer.Go(func() {
					for range c.bursts {
						leave, _ := b.window.Enter(t.Context(), 1<<20)
						time.Sleep(c.each)
						leave()
					}
				})
				synctest.Wait()
				_, err := b.Admit(t.Context())
				require.NoError(t, err)
				require.InDelta(t, c.waits, time.Since(began), float64(slowBurst))
			})
		})
	}
}

func TestACrowdOfRebootsMakesNoWriteWaitLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longest := admitCrowd(t, (*Boots).Readmit, 1, 40, 12, func() time.Duration { return 40 * time.Millisecond })
		openbug.Shows(t, "reboot-crowd-stalls", func(t openbug.T) { require.Less(t, longest, 500*time.Millisecond) })
	})
}

func TestRebootsWaitOnlyForEachOthersProcesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := newBoots(), time.Now()
		b.syncs.Waited(time.Minute)
		var crowd sync.WaitGroup
		for range 20 * rebootsAtOnce {
			crowd.Go(func() {
				made, _ := b.Readmit(t.Context())
				time.Sleep(piece)
				made()
			})
		}
		crowd.Wait()
		require.Equal(t, 20*piece, time.Since(began))
	})
}

// Each desktop writes for longer than a boot waits, so the node is never calm.
func TestACrowdThatMakesWaitsWorseIsPacedPastOneBootsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, bootCrowd(t, 1, 30, 150, func() time.Duration { return 40 * time.Millisecond }), 500*time.Millisecond)
	})
}
