package receive

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A slate is a copy whose pages are one byte each.
type slate struct {
	mu    sync.Mutex
	pages map[codec.Ref]byte
}

func (s *slate) Old(page.Number, []byte) error { return nil }

func (s *slate) Read(ref codec.Ref, dst []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	dst[0] = s.pages[ref]
	return nil
}

func (s *slate) write(v protocol.Volume, numbers []page.Number, value byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range numbers {
		s.pages[codec.Ref{Source: protocol.SourceOf(v), Number: n}] = value
	}
}

func TestBatchesInFlightSeeAndLeaveWhatTheyWouldInTurn(t *testing.T) {
	const batches = 8
	volume := rapid.SampledFrom([]protocol.Volume{protocol.Disk, protocol.Memory})
	number := rapid.Map(rapid.IntRange(0, 7), func(n int) page.Number { return page.Number(n) })
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			inOrder, atOnce := &slate{pages: map[codec.Ref]byte{}}, &slate{pages: map[codec.Ref]byte{}}
			var want, got [batches]byte
			var all flights
			var flying sync.WaitGroup
			for i := range byte(batches) {
				v, numbers := volume.Draw(t, "volume"), slices.Sorted(maps.Keys(rapid.MapOfN(number, rapid.Bool(), 0, 3).Draw(t, "pages")))
				ref := codec.Ref{Source: protocol.SourceOf(volume.Draw(t, "source")), Number: number.Draw(t, "target")}
				delays := rapid.SliceOfN(rapid.Int64Range(0, 9), 2, 2).Draw(t, "delays")
				_ = inOrder.Read(ref, want[i:])
				inOrder.write(v, numbers, i+1)

				o := codec.Outline{Numbers: numbers, Open: rapid.Bool().Draw(t, "open")}
				if !o.Open {
					o.Copies = []codec.Ref{ref}
				}
				f := all.add(v, o)
				flying.Go(func() {
					defer f.land()
					time.Sleep(time.Duration(delays[0]))
					_ = inTurn{atOnce, f}.Read(ref, got[i:])
					f.clear()
					time.Sleep(time.Duration(delays[1]))
					atOnce.write(v, numbers, i+1)
				})
			}
			flying.Wait()
			require.Equal(t, want, got)
			require.Equal(t, inOrder.pages, atOnce.pages)
		})
	})
}
