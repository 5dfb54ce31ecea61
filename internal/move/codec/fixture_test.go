package codec

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const largestVolume = 1 << 32

var (
	allLevels  = []Level{Fast, Good, Better, Best, Urgent}
	errNotHeld = errors.New("not held")
)

// A receiver holds pages. The volume that it receives is Memory.
type receiver map[Ref][]byte

func (r receiver) Read(ref Ref, dst []byte) error {
	if copy(dst, r[ref]) == 0 {
		return errNotHeld
	}
	return nil
}

func (r receiver) Old(n page.Number, dst []byte) error { return r.Read(Ref{Memory, n}, dst) }

// holding returns a receiver with all that the pages count on.
func holding(pages []Page) receiver {
	r := receiver{}
	for _, p := range pages {
		if p.Old != nil {
			r[Ref{Memory, p.Number}] = p.Old
		}
		if p.Same.Source != None {
			r[p.Same] = p.Content
		}
		for _, c := range p.Splices {
			r[c.From] = zeros()
			copy(r[c.From][c.Offset:], p.Content[c.At:][:c.Length])
		}
	}
	return r
}

// A maker makes content from a seed.
type maker struct{ *rand.Rand }

func newMaker(seed uint64) maker { return maker{rand.New(rand.NewPCG(seed, 0))} }

func (m maker) fill(p []byte, values int) []byte {
	for i := range p {
		p[i] = byte(m.IntN(values))
	}
	return p
}

func zeros() []byte { return make([]byte, page.Size) }

func (m maker) random() []byte { return m.fill(zeros(), 256) }

// plain halves when compressed, and has nothing in common with any other page.
func (m maker) plain() []byte { return m.fill(zeros(), 16) }

// text is a stand-in desktop's usual page.
func (m maker) text() []byte {
	p := bytes.Repeat([]byte{' '}, page.Size)
	m.fill(p[:1024], 256)
	return p
}

func (m maker) touched(old []byte, size int) []byte {
	p := slices.Clone(old)
	m.fill(p[m.IntN(page.Size-size+1):][:size], 256)
	return p
}

func shifted(old []byte) []byte { return slices.Concat(old[3:], old[:3]) }

func change(n int, old, now []byte) Page {
	return Page{Number: page.Number(n), Hash: page.Sum(now), Content: now, Old: old}
}

func pagesOf(count int, at func(i int) Page) []Page {
	pages := make([]Page, count)
	for i := range pages {
		pages[i] = at(i)
	}
	return pages
}

// everyKind has a page of each kind, at a level that uses a dictionary.
func everyKind() []Page {
	m := newMaker(1)
	old, sparse := m.plain(), m.touched(zeros(), 100)
	pages := []Page{
		{Number: 0}, {Number: 1, Hash: page.Zero},
		change(2, old, m.touched(old, 8)), change(3, old, shifted(old)),
		change(5, nil, sparse), change(6, nil, sparse), change(9, nil, m.text()),
	}
	patch, other := Layer(page.Hash{1}), Layer(page.Hash{0xff, 0xff, 0xff, 0xff})
	for i, source := range []Source{Base, Disk, Memory, other, patch} {
		p := change(10+i, nil, m.plain())
		p.Same = Ref{source, 40}
		pages = append(pages, p)
	}
	spliced := change(20, nil, m.plain())
	spliced.Splices = []Splice{
		{0, 100, Ref{Base, 41}, 1950}, {100, 50, Ref{patch, 41}, 1990}, {200, 50, Ref{patch, 42}, 1970}, {300, 50, Ref{other, 41}, 1980}, {3000, 1096, Ref{Memory, 41}, 1000},
	}
	return append(pages, spliced)
}

// roundTrip checks that the pages arrive, and returns the size of their batch.
func roundTrip(t require.TestingT, pages []Page, level Level) int {
	data := Encode(nil, pages, level)
	b, err := Decode(data, largestVolume, holding(pages))
	require.NoError(t, err)
	requireSame(t, pages, b)
	return len(data)
}

func requireSame(t require.TestingT, pages []Page, b Batch) {
	require.Len(t, b.Numbers, len(pages))
	require.Len(t, b.Content, len(pages)*page.Size)
	for i, p := range pages {
		content := page.At(b.Content, i)
		same := bytes.Equal(p.Content, content) || p.Content == nil && page.IsZero(content)
		require.True(t, same && p.Number == b.Numbers[i] && p.Hash == b.Hashes[i], "page %d", p.Number)
	}
}
