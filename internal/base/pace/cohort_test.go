package pace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// A site is three nodes that each have a replica of every desktop there.
type site []*Boots

func newSite(seed uint64) (s site) {
	for i := range 3 {
		b := newBoots()
		b.cohort.self, b.draw = fmt.Sprint(i), rand.New(rand.NewPCG(seed, uint64(i))).Float64
		s = append(s, b)
	}
	return s
}

func (s site) create(name string, host, order int) {
	for _, b := range s {
		b.cohort.Waits(name, Waiter{Host: fmt.Sprint(host), Order: uint64(order)})
	}
}

func (s site) start(name string) {
	for _, b := range s {
		b.cohort.Left(name, true)
	}
}

func (s site) boot(t *testing.T, name string, host int) {
	started, _ := s[host].Admit(t.Context())
	s.start(name)
	started()
}

// write has a desktop that has just started write parts of 4 MiB, one after another. It returns the longest wait.
func (s site) write(t *testing.T, name string, host, parts int, store func()) (longest time.Duration) {
	time.Sleep(slowBurst)
	for range parts {
		began := time.Now()
		leave, _ := s[host].window.Enter(t.Context(), 4<<20)
		ends := []func(){leave}
		for _, b := range s {
			ends = append(ends, b.cohort.Store(name, 4<<20))
		}
		store()
		for _, end := range ends {
			end()
		}
		longest = max(longest, time.Since(began))
	}
	return longest
}

// bootSites boots so many desktops on each node of sites of three, which all share a disk. It returns the longest wait.
func bootSites(t *testing.T, sites, each, parts int, takes func() time.Duration) time.Duration {
	disk, longest := make(sharedDisk, 1), make([]time.Duration, sites*3*each)
	var crowd sync.WaitGroup
	for n, waits := range slices.Collect(slices.Chunk(longest, 3*each)) {
		s := newSite(uint64(n))
		for i := range waits {
			s.create(fmt.Sprint(i), i%3, i)
		}
		for i := range waits {
			crowd.Go(func() {
				s.boot(t, fmt.Sprint(i), i%3)
				waits[i] = s.write(t, fmt.Sprint(i), i%3, parts, func() { disk.work(takes()) })
			})
			synctest.Wait() // so that a node's boots ask in their order
		}
	}
	crowd.Wait()
	return slices.Max(longest)
}

// These are the 15 nodes of rush-hour.toml's set-up.
func TestACrowdOfBootsOnASharedDiskThatTurnsSlow(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Second, 5 * time.Second, 11 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, work := time.Now(), make(chan time.Duration, 15*4*32)
			longest := bootSites(t, 5, 4, 32, func() time.Duration {
				takes := 36 * time.Millisecond
				if time.Since(began) < after {
					takes = 12 * time.Millisecond
				}
				work <- takes
				return takes
			})
			require.Less(t, longest, 250*time.Millisecond, "slow after %v", after)
			idle := time.Since(began)
			for len(work) > 0 {
				idle -= <-work
			}
			require.Less(t, idle, time.Since(began)/20, "the disk was left idle")
		})
	}
}

// A boot here takes longer than a desktop is usually young.
func TestBootsOnASlowDiskDoNotLetEachOtherIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sites, takes = 4, 100 * time.Millisecond
		require.Equal(t, sites*takes, bootSites(t, sites, 1, 32, func() time.Duration { return takes }))
	})
}

func TestManySitesThatShareASlowDiskBootTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		longest := bootSites(t, 15, 1, 4, func() time.Duration { return 36 * time.Millisecond })
		openbug.Shows(t, "shared-disk-slows-under-boots", func(t openbug.T) { require.Less(t, longest, 500*time.Millisecond) })
	})
}

func TestHostsDoNotWaitForEachOthersLightBoots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 40
		began := time.Now()
		bootSites(t, 1, each, 0, nil)
		require.Less(t, time.Since(began), (each+1)*showsIn)
	})
}

func TestALoneBootWaitsOnlyForASlotOfEachHostThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for stuck, want := range []time.Duration{0, bootSlot, bootSlot} {
			s, began := newSite(1), time.Now()
			for i := range stuck {
				s.create(fmt.Sprint(i), 1, i)
			}
			s.create("lone", 0, stuck)
			s.boot(t, "lone", 0)
			require.Equal(t, want, time.Since(began))
		}
	})
}

// The oldest of the busy host's desktops waits for its image, say.
func TestAHostDoesNotKeepTheFirstTurnForADesktopThatItPassesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newSite(1), time.Now()
		s.create("stuck", 0, 0)
		var all sync.WaitGroup
		var waited time.Duration
		for i, host := range []int{0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0} {
			s.create(fmt.Sprint(i), host, i+1)
			all.Go(func() {
				if s.boot(t, fmt.Sprint(i), host); host == 1 {
					waited = time.Since(began)
				}
				s.write(t, fmt.Sprint(i), host, 8, func() { time.Sleep(2 * quickStore) })
			})
			synctest.Wait()
		}
		all.Wait()
		require.Less(t, waited, time.Second, "it is behind two boots at most")
	})
}

func TestADesktopThatNeverStopsWritingHoldsOtherHostsOnlyWhileItIsYoung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newSite(1), time.Now()
		s.create("writer", 0, 0)
		s.create("next", 1, 1)
		s.boot(t, "writer", 0)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { s.write(t, "writer", 0, 1000, func() { time.Sleep(2 * quickStore) }) })
		s.boot(t, "next", 1)
		require.InDelta(t, youngFor, time.Since(began), float64(lookEvery))
	})
}
