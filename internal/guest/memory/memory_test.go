package memory

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testingT interface {
	require.TestingT
	Cleanup(func())
	Skipf(string, ...any)
}

func newRegion(t testingT, pages int) *Region {
	r, err := Create(int64(pages) * page.Size)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

// protected returns a guest's mapping of a region, and the kernel's tracker of it.
func protected(t testingT, r *Region) ([]byte, *KernelTracker) {
	m, err := r.Map()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	view, err := m.Protect()
	if err != nil {
		t.Skipf("this kernel cannot track writes: %v", err)
	}
	kernel := NewKernelTracker(r, view)
	t.Cleanup(func() { require.NoError(t, kernel.Close()) })
	return m.Bytes, kernel
}

// tracked returns a guest's mapping of a new region, and both trackers of it.
func tracked(t testingT, pages int) (*Region, []byte, *KernelTracker, *ComparingTracker) {
	r := newRegion(t, pages)
	guest, kernel := protected(t, r)
	comparing, err := NewComparingTracker(r)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, comparing.Close()) })
	return r, guest, kernel, comparing
}

func scan(t require.TestingT, tracker Tracker) []page.Number {
	written, err := tracker.Scan()
	require.NoError(t, err)
	return append([]page.Number(nil), written...)
}

func TestHolesStayHoles(t *testing.T) {
	r := newRegion(t, 8)
	ones := bytes.Repeat([]byte{1}, 3*page.Size)
	require.NoError(t, r.Write(5, ones))
	require.NoError(t, r.Write(1, ones[:page.Size]))
	require.NoError(t, r.Zero(6, 1))
	all := bytes.Repeat([]byte{9}, 8*page.Size)
	require.NoError(t, r.Read(0, all))
	require.Equal(t, 3*page.Size, bytes.Count(all, []byte{1}))
	require.Equal(t, 5*page.Size, bytes.Count(all, []byte{0}))

	comparing, err := NewComparingTracker(r)
	require.NoError(t, err)
	require.Equal(t, []page.Number{1, 5, 7}, scan(t, comparing))
	require.NoError(t, comparing.Close())
	_, err = comparing.Scan()
	require.ErrorIs(t, err, os.ErrClosed)

	data, err := r.Data()
	require.NoError(t, err)
	require.Equal(t, []page.Number{1, 5, 7}, data)
}

func TestBadRegionsAndRuns(t *testing.T) {
	for _, size := range []int64{0, -page.Size, page.Size + 1, page.MaxMemory + page.Size} {
		_, err := Create(size)
		require.ErrorContains(t, err, "memory size")
	}
	r := newRegion(t, 2)
	require.Error(t, r.Read(1, make([]byte, 2*page.Size)))
	require.Error(t, r.Write(0, make([]byte, 100)))
	require.Error(t, r.Zero(0, -1))
	require.Error(t, r.File().Truncate(page.Size))

	plain, err := os.Create(filepath.Join(t.TempDir(), "plain"))
	require.NoError(t, err)
	defer plain.Close()
	_, err = Open(plain)
	require.ErrorContains(t, err, "not sealed")
}

func TestTrackersAgree(t *testing.T) {
	// The kernel can report a page that nobody wrote, as Scan allows. It does so in about one run of this test in 200.
	const mostSurplus = 4
	surplus := 0
	rapid.Check(t, func(t *rapid.T) {
		pages := rapid.IntRange(1, 1500).Draw(t, "pages")
		r, guest, kernel, comparing := tracked(t, pages)
		kernel.views[0].Nested = rapid.Bool().Draw(t, "nested")
		anyPage := rapid.Custom(func(t *rapid.T) page.Number { return page.Number(rapid.IntRange(0, pages-1).Draw(t, "page")) })
		var want []page.Number
		serial := 0
		write := func(n page.Number) {
			serial++
			guest[n.Offset()+int64(serial%page.Size)]++
			want = append(want, n)
		}
		check := func(t *rapid.T) {
			slices.Sort(want)
			want = slices.Compact(want)
			_, err := kernel.Peek()
			require.NoError(t, err)
			if got := scan(t, kernel); !slices.Equal(want, got) {
				require.Subset(t, got, want)
				require.IsIncreasing(t, got)
				surplus += len(got) - len(want)
				require.LessOrEqual(t, surplus, mostSurplus, "pages that nobody wrote: %v, and not %v", got, want)
			}
			require.Equal(t, want, scan(t, comparing))
			want = nil
		}
		t.Repeat(map[string]func(*rapid.T){
			"guest writes": func(t *rapid.T) { write(anyPage.Draw(t, "n")) },
			"guest writes more runs than one ioctl returns": func(*rapid.T) {
				for n := 0; n < pages; n += 2 {
					write(page.Number(n))
				}
			},
			"guest reads": func(t *rapid.T) {
				n, content := anyPage.Draw(t, "n"), make([]byte, page.Size)
				require.NoError(t, kernel.Visit(n, 1, func(run []byte) { copy(content, run) }))
				require.True(t, bytes.Equal(content, guest[n.Offset():][:page.Size]))
			},
			"daemon writes": func(t *rapid.T) {
				check(t)
				n, content := anyPage.Draw(t, "n"), make([]byte, page.Size)
				if rapid.Bool().Draw(t, "hole") {
					require.NoError(t, r.Zero(n, 1))
				} else {
					content[0] = 7
					require.NoError(t, r.Write(n, content))
				}
				kernel.Wrote(n, content)
				comparing.Wrote(n, content)
			},
			"reset": func(t *rapid.T) {
				require.NoError(t, r.Zero(anyPage.Draw(t, "n"), 1))
				require.NoError(t, kernel.Reset())
				require.NoError(t, comparing.Reset())
				want = nil
			},
			"scan": check,
		})
		check(t)
	})
}

func TestALargeViewIsScannedInParts(t *testing.T) {
	const pages = 2*partPages + 3
	r := newRegion(t, pages)
	guest, kernel := protected(t, r)
	require.NoError(t, kernel.Reset())
	edges := []page.Number{0, partPages - 1, partPages, 2*partPages - 1, 2 * partPages, pages - 1}
	for _, n := range edges {
		guest[n.Offset()] = 1
	}
	require.Equal(t, edges, scan(t, kernel))
	require.Empty(t, scan(t, kernel))
}

// The guest flips bytes back and forth, which a comparison with the region itself would miss.
func TestCopyConvergesWhileGuestWrites(t *testing.T) {
	copyConverges(t, false)
	copyConverges(t, true)
}

func copyConverges(t *testing.T, nested bool) {
	const pages = 64
	_, guest, kernel, comparing := tracked(t, pages)
	kernel.views[0].Nested = nested
	copies := map[Tracker][]byte{kernel: make([]byte, len(guest)), comparing: make([]byte, len(guest))}
	round := func() {
		for tracker, copied := range copies {
			for _, n := range scan(t, tracker) {
				require.NoError(t, tracker.Visit(n, 1, func(p []byte) { copy(copied[n.Offset():], p) }))
			}
		}
	}
	for range 30 {
		var writer sync.WaitGroup
		writer.Go(func() {
			for range 5000 {
				guest[rand.N(pages)*page.Size] ^= 1
			}
		})
		for range 5 {
			round()
		}
		writer.Wait()
		round()
		for tracker, copied := range copies {
			require.True(t, bytes.Equal(guest, copied), "%T", tracker)
		}
	}
}

func BenchmarkScan(b *testing.B) {
	const pages, dirty = 256 << 20 / page.Size, 5000
	_, guest, kernel, comparing := tracked(b, pages)
	for n := range pages {
		if rand.N(100) >= 26 {
			guest[n*page.Size] = 1
		}
	}
	for name, tracker := range map[string]Tracker{"kernel": kernel, "nested": kernel, "comparing": comparing} {
		b.Run(name, func(b *testing.B) {
			kernel.views[0].Nested, kernel.parts = name == "nested", nil
			require.NoError(b, tracker.Reset())
			for b.Loop() {
				b.StopTimer()
				for i := range dirty {
					guest[i*13*page.Size]++
				}
				b.StartTimer()
				require.GreaterOrEqual(b, len(scan(b, tracker)), dirty)
			}
		})
	}
}

// BenchmarkScanOfARunningGuest has another core in the address space, whose TLB each protection must flush.
func BenchmarkScanOfARunningGuest(b *testing.B) {
	var guest sync.WaitGroup
	defer guest.Wait()
	var stopped atomic.Bool
	defer stopped.Store(true)
	guest.Go(func() {
		for !stopped.Load() { //nolint:revive // it only keeps a core busy
		}
	})
	BenchmarkScan(b)
}

func TestAMappingLastsUntilTheLastHoldIsClosed(t *testing.T) {
	first, err := Create(page.Size)
	require.NoError(t, err)
	ones, back := bytes.Repeat([]byte{1}, page.Size), make([]byte, page.Size)
	require.NoError(t, first.Write(0, ones))
	second, err := first.Dup()
	require.NoError(t, err)
	require.NoError(t, first.Close())
	require.ErrorIs(t, first.Close(), os.ErrClosed)
	require.ErrorIs(t, first.Peek(0, back), os.ErrClosed)
	_, err = first.Dup()
	require.Error(t, err)
	require.NoError(t, second.Peek(0, back))
	require.Equal(t, ones, back)
	require.NoError(t, second.Close())
	require.Zero(t, second.holds)
}
