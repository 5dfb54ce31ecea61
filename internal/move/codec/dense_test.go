package codec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// records is a page of a heap: each record has a type, a pointer to the next, a counter, a pointer to elsewhere and a random byte.
func (m maker) records(base uint64) (p []byte) {
	for i := uint64(0); len(p) < page.Size; i++ {
		for _, w := range []uint64{0x5600_1234_5000 + uint64(m.IntN(3))*64, base + (i+1)*40, 1000 + i, 0x7f00_0000_0000 + uint64(m.IntN(1<<12))*16, uint64(m.IntN(256))} {
			p = binary.LittleEndian.AppendUint64(p, w)
		}
	}
	return p[:page.Size]
}

// relocated is a page whose pointers into one region have all moved.
func relocated(old []byte) []byte {
	p := slices.Clone(old)
	for at := 0; at < page.Size; at += wordSize {
		if w := word(p, at); w>>40 == 0x7f {
			binary.LittleEndian.PutUint64(p[at:], w+0x1234_5000)
		}
	}
	return p
}

func heapOf(m maker, count int) []Page {
	return pagesOf(count, func(i int) Page {
		now := m.records(0x7fab_0000_0000 + uint64(i)*page.Size)
		if i%2 == 0 {
			return change(i, nil, now)
		}
		return change(i, now, relocated(now))
	})
}

func TestDenseBeatsTheBestOnAHeap(t *testing.T) {
	pages := heapOf(newMaker(1), 64)
	require.True(t, Repays(pages))
	require.Less(t, roundTrip(t, pages, Dense), roundTrip(t, pages, Best)/2)
}

func TestNoiseAndSmallChangesDoNotRepay(t *testing.T) {
	m := newMaker(2)
	require.False(t, Repays(pagesOf(300, func(i int) Page {
		old := m.plain()
		return change(i, old, [][]byte{m.random(), m.text(), m.touched(old, 64)}[i%3])
	})))
}

func TestTheModelGivesBackAnyPages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMaker(rapid.Uint64().Draw(t, "seed"))
		fresh := func() []byte {
			return []func() []byte{zeros, m.random, m.plain, func() []byte { return m.records(m.Uint64()) }}[m.IntN(4)]()
		}
		pages := pagesOf(rapid.IntRange(1, 8).Draw(t, "pages"), func(i int) Page {
			old := fresh()
			p := change(i, old, [][]byte{fresh(), relocated(old), m.touched(old, 1+m.IntN(300)), shifted(old)}[m.IntN(4)])
			for at := m.IntN(page.Size); at < page.Size-shortestSplice; at += m.IntN(2) * m.IntN(2000) {
				length := shortestSplice + m.IntN(min(200, page.Size-shortestSplice-at))
				p.Splices, at = append(p.Splices, Splice{At: at, Length: length}), at+length
			}
			return p
		})
		var streams [denseStreams][]byte
		var readers [denseStreams]reader
		writer, reader := new(model), &wordReader{streams: &readers}
		for _, p := range pages {
			writer.write(&streams, p.Content, p.Old, p.Splices)
		}
		for s := range streams {
			readers[s].rest = streams[s]
		}
		for _, p := range pages {
			got := m.random()
			for _, c := range p.Splices {
				copy(got[c.At:], p.Content[c.At:][:c.Length])
			}
			reader.read(got, p.Old, p.Splices)
			require.Equal(t, p.Content, got)
		}
		require.NoError(t, finish(&readers[clues], &readers[steps], &readers[pointers], &readers[literals]))
	})
}

// Both ends must guess and mix alike. If a change to the model or to kanzi alters this batch, it needs a new version.
func TestTheDenseFormatIsFixed(t *testing.T) {
	var streams [denseStreams][]byte
	words, m := new(model), newMaker(3)
	for _, p := range append(heapOf(m, 8), change(8, nil, m.plain())) {
		words.write(&streams, p.Content, p.oldOrZeros(), nil)
	}
	var all []byte
	for _, raw := range streams[streamCount:] {
		f := frame{raw: raw}
		f.mix()
		all = append(all, f.packed...)
	}
	sum := sha256.Sum256(all)
	require.Equal(t, "fa74fbb4e80637ee", hex.EncodeToString(sum[:8]))
}

func TestADamagedDenseBatchIsRefused(t *testing.T) {
	pages := heapOf(newMaker(4), 2)
	held, data := holding(pages), Encode(nil, pages, Dense)
	for at := 1; at < len(data); at += 41 {
		damaged := slices.Clone(data)
		damaged[at] ^= 0x55
		for _, bad := range [][]byte{damaged, data[:at]} {
			b, err := Decode(bad, 2, held)
			if err == nil {
				requireSame(t, pages, b)
			} else {
				require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, ErrMismatch) || errors.Is(err, errNotHeld), err)
			}
		}
	}
	clear(held[Ref{Memory, 1}][:8])
	_, err := Decode(data, 2, held)
	require.ErrorIs(t, err, ErrMismatch)
}

// FuzzDenseStreams leaves its streams unmixed, since mixing is too slow to fuzz through. The test above covers that.
func FuzzDenseStreams(f *testing.F) {
	f.Add([]byte{0, byte(remodelled)}, bytes.Repeat([]byte{0xf0}, pageWords/16), []byte{})
	f.Add([]byte{0, byte(modelled)}, []byte{byte(nearPointer), byte(farPointer), byte(literal), 0xff}, make([]byte, 8))
	held := receiver{{Memory, 0}: newMaker(5).records(1 << 46), {Base, 0}: zeros()}
	f.Fuzz(func(t *testing.T, head, clueBytes, rest []byte) {
		if len(head) < 2 {
			return
		}
		data := append([]byte{denseVersion, 1}, make([]byte, digestSize)...)
		lists := append(slices.Clone(head[2:]), 0)
		for _, raw := range [denseStreams][]byte{gaps: head[:1], kinds: head[1:2], splices: lists, clues: clueBytes, steps: rest[:len(rest)%8], pointers: rest, literals: rest} {
			data = append(binary.AppendUvarint(binary.AppendUvarint(append(data, 1), uint64(len(raw))), uint64(len(raw))), raw...)
		}
		_, err := Decode(data, 1, held)
		require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, ErrMismatch) || errors.Is(err, errNotHeld), err)
	})
}
