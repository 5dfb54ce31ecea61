package codec

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestEveryKindArrivesAtEveryLevel(t *testing.T) {
	pages := everyKind()
	for _, level := range append(allLevels, Dense, Quick) {
		roundTrip(t, pages, level)
		roundTrip(t, nil, level)
	}
	d := decoder{in: reader{rest: Encode(nil, pages, Better)[2+digestSize:]}}
	require.NoError(t, d.readIndex(len(pages), largestVolume))
	require.NotContains(t, d.counts[:modelled], 0)
}

func TestEncodeAppends(t *testing.T) {
	pages := everyKind()
	require.Equal(t, append([]byte("head"), Encode(nil, pages, Fast)...), Encode([]byte("head"), pages, Fast))
}

func TestAnyBatchArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMaker(rapid.Uint64().Draw(t, "seed"))
		fresh := func() []byte { return []func() []byte{zeros, m.random, m.plain, m.text}[m.IntN(4)]() }
		var pages []Page
		n := -1
		for i, way := range rapid.SliceOfN(rapid.IntRange(0, 7), 0, 2*chunkPages).Draw(t, "ways") {
			n += 1 + m.IntN(2)*m.IntN(1000)
			old := fresh()
			p := change(n, old, fresh())
			switch way {
			case 0:
				p = Page{Number: p.Number}
			case 1:
				p.Old = nil
			case 2:
				p.Same = Ref{Base + Source(m.IntN(3)), math.MaxUint32 - page.Number(i)}
			case 3:
				p = change(n, old, shifted(old))
			case 4:
				if i > 0 {
					earlier := pages[m.IntN(i)]
					p.Hash, p.Content = earlier.Hash, earlier.Content
				}
			case 5, 6:
				now := old
				for range m.IntN(40) {
					now = m.touched(now, 1<<m.IntN(8))
				}
				p = change(n, old, now)
			}
			pages = append(pages, p)
		}
		roundTrip(t, pages, rapid.SampledFrom([]Level{Fast, Better, Urgent, Quick}).Draw(t, "level"))
	})
}

func TestPageGoesFromDataToZerosToData(t *testing.T) {
	m := newMaker(2)
	data := m.plain()
	for _, empty := range []page.Hash{page.Zero, page.Absent} {
		held := receiver{{Memory, 7}: zeros()}
		for _, p := range []Page{change(7, nil, data), {Number: 7, Hash: empty}, change(7, nil, m.touched(zeros(), 8)), {Number: 7, Hash: empty}, change(7, nil, data)} {
			p.Old = held[Ref{Memory, 7}]
			b, err := Decode(Encode(nil, []Page{p}, Better), 8, held)
			require.NoError(t, err)
			requireSame(t, []Page{p}, b)
			held[Ref{Memory, 7}] = b.Content
		}
	}
}

func TestPagesThatSwapRefsToEachOther(t *testing.T) {
	m := newMaker(3)
	pages := []Page{change(0, nil, m.plain()), change(1, nil, m.plain())}
	pages[0].Same, pages[1].Same = Ref{Memory, 1}, Ref{Memory, 0}
	roundTrip(t, pages, Fast)
}

func TestFirstAndLastNumbers(t *testing.T) {
	m := newMaker(4)
	for _, limit := range []int{2, 1 << 21, largestVolume} {
		pages := []Page{change(0, nil, m.plain()), change(limit-1, nil, m.plain())}
		data := Encode(nil, pages, Fast)
		b, err := Decode(data, limit, nil)
		require.NoError(t, err)
		requireSame(t, pages, b)
		_, err = Decode(data, limit-1, nil)
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func TestChangesAtThePagesEdges(t *testing.T) {
	old := newMaker(5).random()
	var pages []Page
	for i, offsets := range [][]int{{}, {0}, {page.Size - 1}, {0, page.Size - 1}, {7, 8}, {lineSize - 1, lineSize + 16}} {
		now := slices.Clone(old)
		for _, at := range offsets {
			now[at]++
		}
		pages = append(pages, change(i, old, now))
	}
	require.Less(t, roundTrip(t, pages, Fast), 128)
}

// An urgent stream has as many frames as it may, and the other batch a dictionary that is longer than the window.
func TestFullestBatch(t *testing.T) {
	m := newMaker(6)
	old := slices.Repeat(m.plain()[:64], page.Size/64)
	now := shifted(old)
	pages := pagesOf(MaxPages, func(i int) Page { return change(i, old, m.touched(now, 8)) })
	roundTrip(t, pages, Urgent)
	roundTrip(t, pages[:maxWindow/page.Size+100], Better)
}

func TestRunsCostNextToNothing(t *testing.T) {
	content := newMaker(7).plain()
	hash := page.Sum(content)
	for name, at := range map[string]func(n page.Number) Page{
		"absent": func(n page.Number) Page { return Page{Number: n} },
		"zero":   func(n page.Number) Page { return Page{Number: n, Hash: page.Zero} },
		"references": func(n page.Number) Page {
			return Page{Number: n, Hash: hash, Content: content, Same: Ref{Base, n + 999}}
		},
	} {
		pages := pagesOf(2048, func(i int) Page { return at(page.Number(100_000 + i)) })
		require.Less(t, roundTrip(t, pages, Fast), 128, name)
	}
}

func TestSizesAreNearTheirFloors(t *testing.T) {
	m := newMaker(8)
	twice := m.random()
	from := func(first func() []byte, next func(old []byte) []byte) func(int) Page {
		return func(i int) Page { old := first(); return change(i, old, next(old)) }
	}
	touch := func(size int) func(int) Page {
		return from(m.random, func(old []byte) []byte { return m.touched(old, size) })
	}
	for _, c := range []struct {
		name   string
		most   int // bytes a page
		levels []Level
		at     func(int) Page
	}{
		{"random", page.Size + 1, allLevels, from(m.random, func([]byte) []byte { return m.random() })},
		{"text", 1024 + 12, allLevels, func(i int) Page { return change(i, nil, m.text()) }},
		{"text over text", 1024 + 4, allLevels, from(m.text, func([]byte) []byte { return m.text() })},
		{"text over random", 1024 + 12, allLevels, from(m.random, func([]byte) []byte { return m.text() })},
		{"8 bytes", 8 + 4, allLevels, touch(8)},
		{"64 bytes", 64 + 4, allLevels, touch(64)},
		{"64 bytes on zeros", 64 + 4, allLevels, from(zeros, func(old []byte) []byte { return m.touched(old, 64) })},
		{"half", page.Size/2 + 4, allLevels, touch(page.Size / 2)},
		{"duplicates", page.Size/128 + 2, allLevels, func(i int) Page { return change(i, nil, twice) }},
		{"shifted", 32, []Level{Better, Best}, from(m.plain, shifted)},
	} {
		pages := pagesOf(128, c.at)
		for _, level := range c.levels {
			require.LessOrEqual(t, roundTrip(t, pages, level), c.most*len(pages), "%s at %v", c.name, level)
		}
	}
}

func TestNoiseIsToldFromContent(t *testing.T) {
	m := newMaker(9)
	for range 100 {
		require.True(t, isNoise(m.random()))
		require.True(t, isNoise(m.text()))
		require.False(t, isNoise(m.fill(zeros(), 128)))
		require.False(t, isNoise(m.touched(zeros(), 64)))
	}
}

func TestConcurrentBatches(t *testing.T) {
	var g errgroup.Group
	for seed := range uint64(8) {
		g.Go(func() error {
			m := newMaker(seed)
			for i := range 10 {
				old := m.plain()
				pages := []Page{change(i, old, shifted(old))}
				if _, err := Decode(Encode(nil, pages, Better), 10, holding(pages)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, g.Wait())
}

func BenchmarkLastDelta(b *testing.B) {
	m := newMaker(1)
	pages := pagesOf(5000, func(i int) Page { old := m.text(); return change(7*i, old, m.touched(old, 64)) })
	held, data := holding(pages), Encode(nil, pages, Urgent)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			Encode(nil, pages, Urgent)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := Decode(data, largestVolume, held)
			require.NoError(b, err)
		}
	})
}

func BenchmarkIncompressible(b *testing.B) {
	m := newMaker(1)
	for name, content := range map[string]func() []byte{"random": m.random, "text": m.text} {
		pages := pagesOf(1024, func(i int) Page { return change(i, nil, content()) })
		for _, level := range []Level{Fast, Best} {
			b.Run(name+"/"+level.String(), func(b *testing.B) {
				b.SetBytes(int64(len(pages)) * page.Size)
				var data []byte
				for b.Loop() {
					data = Encode(data[:0], pages, level)
				}
				b.ReportMetric(float64(len(data))/float64(len(pages)), "B/page")
			})
		}
	}
}
