package codec

import (
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestWhatIsHeldWronglyIsAMismatch(t *testing.T) {
	pages := everyKind()
	data := Encode(nil, pages, Better)
	for ref, content := range holding(pages) {
		held := holding(pages)
		held[ref] = slices.Clone(content)
		held[ref][2000]++
		b, err := Decode(data, 100, held)
		require.ErrorIs(t, err, ErrMismatch, "%v", ref)
		require.Zero(t, b)

		delete(held, ref)
		_, err = Decode(data, 100, held)
		require.ErrorIs(t, err, errNotHeld, "%v", ref)
	}
}

func TestSendersMistakesAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		pages []Page
		want  error
	}{
		"stale hash": {[]Page{{Hash: page.Hash{1}, Content: newMaker(1).plain()}}, ErrMismatch},
		"descending": {[]Page{{Number: 2}, {Number: 1}}, ErrMalformed},
		"repeated":   {[]Page{{Number: 2}, {Number: 2}}, ErrMalformed},
		"too many":   {pagesOf(MaxPages+1, func(i int) Page { return Page{Number: page.Number(i)} }), ErrMalformed},
	} {
		_, err := Decode(Encode(nil, c.pages, Fast), largestVolume, nil)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestDamageNeverGivesWrongPages(t *testing.T) {
	pages := everyKind()
	data, held := Encode(nil, pages, Better), holding(pages)
	for i := range data {
		_, err := Decode(data[:i], 100, held)
		require.ErrorIs(t, err, ErrMalformed)

		damaged := slices.Clone(data)
		damaged[i] ^= 1 << (i % 8)
		if b, err := Decode(damaged, 100, held); err == nil {
			requireSame(t, pages, b)
		}
	}
	_, err := Decode(append(data, 0), 100, held)
	require.ErrorIs(t, err, ErrMalformed)
}

// forge makes a batch from its streams.
func forge(count int, streams [streamCount][]byte) []byte {
	header := append(binary.AppendUvarint([]byte{version}, uint64(count)), make([]byte, digestSize)...)
	return appendStreams(header, streams[:], nil, Fast)
}

func TestMalformedStreams(t *testing.T) {
	one := func(k kind, streams [streamCount][]byte) []byte {
		streams[gaps], streams[kinds] = []byte{0}, []byte{byte(k)}
		return forge(1, streams)
	}
	for name, data := range map[string][]byte{
		"unknown version":        {denseVersion + 1},
		"unknown kind":           one(kindCount, [streamCount][]byte{}),
		"a later version's kind": one(modelled, [streamCount][]byte{splices: {0}}),
		"its own twin":           one(twin, [streamCount][]byte{targets: {0}}),
		"negative reference":     one(fromBase, [streamCount][]byte{targets: {1}}),
		"run past the page":      one(diff, [streamCount][]byte{shapes: {2, 0xff, 0x1f, 0}, changes: {1, 2}}),
		"run without bytes":      one(diff, [streamCount][]byte{shapes: {2, 0, 0}, changes: {1}}),
		"endless diff":           one(diff, [streamCount][]byte{shapes: {1, 0}, changes: {1}}),
		"short page":             one(whole, [streamCount][]byte{splices: {0}, wholes: zeros()[1:]}),
		"splice past its source": one(whole, [streamCount][]byte{splices: {64, 0, byte(Base), 0, 0x82, 0x3f, 0}, wholes: zeros()[64:]}),
		"splice from nowhere":    one(whole, [streamCount][]byte{splices: {64, 0, byte(None), 0, 0, 0}, wholes: zeros()[64:]}),
		"tiny splice":            one(whole, [streamCount][]byte{splices: {1, 0, byte(Base), 0, 0, 0}, wholes: zeros()[1:]}),
		"unused page":            one(zero, [streamCount][]byte{noises: zeros()}),
	} {
		_, err := Decode(data, 1, nil)
		require.ErrorIs(t, err, ErrMalformed, name)
	}
}

func TestFrameCannotOutgrowItsLength(t *testing.T) {
	bomb := frame{raw: make([]byte, 4<<20)}
	bomb.pack(Fast, nil)
	bomb.raw = make([]byte, 2*len(bomb.packed))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Error(t, bomb.unpack(nil))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2<<20))
}

func FuzzDecode(f *testing.F) {
	pages := everyKind()
	held := holding(pages)
	f.Add(Encode(nil, pages, Better))
	for i := range pages {
		f.Add(Encode(nil, pages[i:i+1], Better))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Decode(data, 100, held)
		if err != nil {
			require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, ErrMismatch) || errors.Is(err, errNotHeld), err)
			return
		}
		for i, n := range b.Numbers {
			require.True(t, n < 100 && (i == 0 || n > b.Numbers[i-1]))
			if content := page.At(b.Content, i); b.Hashes[i] != page.Absent || !page.IsZero(content) {
				require.Equal(t, page.Sum(content), b.Hashes[i])
			}
		}
	})
}
