package codec

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// withHeaps has a page of every kind, and then some of a heap, one of them with a splice that starts and ends inside words.
func withHeaps() []Page {
	pages := heapOf(newMaker(6), 4)
	for i := range pages {
		pages[i].Number += 100
	}
	pages[0].Splices = []Splice{{3, 1001, Ref{Base, 50}, 8}}
	pages = append(everyKind(), pages...)
	AllowHeaps(pages)
	return pages
}

func TestHeapsArriveBesideOtherPages(t *testing.T) {
	for _, level := range []Level{Fast, Better, Urgent} {
		roundTrip(t, withHeaps(), level)
	}
}

func TestHeapsAreCodedOnlyIfAllowedAndThenBeatZstd(t *testing.T) {
	pages := heapOf(newMaker(1), 64)
	d := decoder{in: reader{rest: Encode(nil, pages, Good)}}
	_, err := d.readHead(largestVolume)
	require.NoError(t, err)
	require.Zero(t, d.counts[heaped]+d.counts[reheaped], "the last release could not read those")

	plain := roundTrip(t, pages, Good)
	AllowHeaps(pages)
	require.Less(t, roundTrip(t, pages, Good), plain/2)
}

func TestASmallChangeToAHeapStaysADiff(t *testing.T) {
	m := newMaker(7)
	old := m.records(1 << 46)
	pages := []Page{change(0, old, m.touched(old, 8))}
	plain := Encode(nil, pages, Good)
	AllowHeaps(pages)
	require.Equal(t, plain, Encode(nil, pages, Good))
}

func FuzzHeaps(f *testing.F) {
	pages := withHeaps()
	held, data := holding(pages), Encode(nil, pages, Good)
	for at := len(data) - 1; at > len(data)-page.Size; at -= 97 {
		f.Add(data[:at])
		f.Add(slices.Concat(data[:at], []byte{data[at] ^ 0x55}, data[at+1:]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := Decode(data, 200, held); err != nil {
			require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, ErrMismatch) || errors.Is(err, errNotHeld), err)
		} else {
			requireSame(t, pages, b)
		}
	})
}
