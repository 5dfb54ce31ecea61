package heap

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

type sample struct {
	now, old []byte
	known    Known
}

// samples returns pages whose words are made from earlier ones in each way that a clue can name.
func samples(seed uint64, count int) []sample {
	random, words, stride := rand.New(rand.NewPCG(seed, 0)), []uint64{0}, 1
	back := func(n int) uint64 { return words[max(len(words)-n, 0)] }
	next := func() (content []byte) {
		for range pageWords {
			if random.IntN(40) == 0 {
				stride = 1 + random.IntN(12)
			}
			some := random.Uint64() >> random.IntN(64)
			ways := [...]uint64{
				0, some, some & 0x00ff00ff00ff00ff, back(stride), back(stride), back(stride) + 64, back(stride) - some>>30, back(stride) ^ some<<48,
				2*back(stride) - back(2*stride), back(1 + random.IntN(len(words))), 0x7f00<<32 + random.Uint64N(4)<<34 + some>>44, 0xffff8880<<32 + some>>40,
			}
			words = append(words, ways[random.IntN(len(ways))])
			content = binary.LittleEndian.AppendUint64(content, back(1))
		}
		return content
	}
	all := make([]sample, count)
	for i := range all {
		if random.IntN(3) == 0 {
			all[i].old = next()
		}
		at := random.IntN(page.Size)
		all[i].now = next()
		all[i].known.Add(at, random.IntN(2)*random.IntN(page.Size-at+1))
	}
	return all
}

func write(all []sample) *Writer {
	w := NewWriter()
	for _, s := range all {
		w.Write(s.now, s.old, &s.known)
	}
	return w
}

func FuzzPagesComeBack(f *testing.F) {
	for seed, count := range []uint8{0, 1, 1, 2, 7, 200} {
		f.Add(uint64(seed), count, []byte("any other content"))
	}
	f.Fuzz(func(t *testing.T, seed uint64, count uint8, other []byte) {
		all := append(samples(seed, int(count)), sample{now: slices.Repeat(slices.Concat(other, []byte{0}), page.Size/(len(other)+1)+1)[:page.Size]})
		coded, text := write(all).Finish()
		r := NewReader(coded, text, len(all))
		for _, s := range all {
			got := slices.Repeat([]byte{0xa5}, page.Size)
			for n := range uint(pageWords) {
				if s.known.has(n) {
					copy(got[n*wordSize:], s.now[n*wordSize:][:wordSize])
				}
			}
			r.Read(got, s.old, &s.known)
			require.Equal(t, s.now, got)
		}
		require.NoError(t, r.Finish())
	})
}

// Both ends must model alike. If a change alters these streams, it needs new kinds of page in a batch.
func TestTheFormatIsFixed(t *testing.T) {
	w := write(samples(5, 200))
	defer w.Finish()
	used := slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.of[clues:distances]...))))
	require.Len(t, used, clueCount)
	require.NotEmpty(t, w.of[regions-1], "the longest distances")
	sum := sha256.New()
	for _, symbols := range w.of {
		fmt.Fprintf(sum, "%d %s", len(symbols), symbols)
	}
	require.Equal(t, "8ce6b66eb9f9a8b3", fmt.Sprintf("%.8x", sum.Sum(nil)))
}

func readBlind(coded, text []byte, pages int) error {
	r := NewReader(coded, text, pages)
	for range pages {
		r.Read(make([]byte, page.Size), nil, new(Known))
	}
	return r.Finish()
}

func TestStreamsMustEndWithTheirPages(t *testing.T) {
	one := sample{now: samples(1, 1)[0].now}
	coded, text := write([]sample{one, one}).Finish()
	require.NoError(t, readBlind(coded, text, 2))
	require.Error(t, readBlind(coded, text, 1))
	require.Error(t, readBlind(coded, text, 3))
	require.Error(t, readBlind(coded[:len(coded)-1], text, 2))
	require.Error(t, readBlind(append(coded, 0), text, 2))
	require.Error(t, readBlind(coded, text[1:], 2))
	require.Error(t, readBlind(coded, append(text, 0), 2))
	require.ErrorContains(t, readBlind(append(binary.AppendUvarint(nil, 1<<40), 1, 0), nil, 2), "bad length")
}

func FuzzAReaderOutlastsAnyInput(f *testing.F) {
	var all []sample
	for _, s := range samples(2, 4) {
		all = append(all, sample{now: s.now})
	}
	coded, text := write(all).Finish()
	f.Add(coded, text)
	f.Fuzz(func(t *testing.T, otherCoded, otherText []byte) {
		_ = readBlind(otherCoded, otherText, len(all))
		require.NoError(t, readBlind(coded, text, len(all)), "the reader is used again")
	})
}

func TestOnlyPagesWithPointersSuit(t *testing.T) {
	noise := make([]byte, page.Size)
	require.False(t, Suits(noise))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	require.False(t, Suits(noise))
	require.False(t, Suits(slices.Repeat([]byte("text"), page.Size/4)))
	require.True(t, Suits(samples(3, 1)[0].now))
}
