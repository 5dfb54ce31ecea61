package tape

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

const pages = 8

// record returns the path of a tape of the steps.
func record(t testing.TB, memory []byte, steps []trace.Step) string {
	dir := t.TempDir()
	w, err := trace.Create(dir, memory, false)
	require.NoError(t, err)
	for _, s := range steps {
		require.NoError(t, w.Write(s))
	}
	require.NoError(t, w.Close())
	from, err := trace.Open(dir)
	require.NoError(t, err)
	path := filepath.Join(dir, "tape")
	require.NoError(t, Convert(t.Context(), from, path))
	return path
}

func in(memory []byte) func(page.Number) []byte {
	return func(n page.Number) []byte { return page.At(memory, int(n)) }
}

func TestEachTickLeavesMemoryAsRecordedWhereverTheTapeIsEntered(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		noise := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")})
		rng, memory := rand.New(noise), make([]byte, pages*page.Size)
		_, _ = noise.Read(memory[:rng.IntN(len(memory))])
		start, want := slices.Clone(memory), map[time.Duration][]byte{0: slices.Clone(memory)}
		ticks := []time.Duration{0}
		var steps []trace.Step
		for _, records := range rapid.SliceOfN(rapid.IntRange(1, 3*frameRecords), 0, 3).Draw(t, "ticks") {
			at := ticks[len(ticks)-1] + time.Duration(1+rng.IntN(500))*time.Millisecond
			for range records {
				n := rng.IntN(pages)
				changed := page.At(memory, n)[rng.IntN(page.Size):]
				_, _ = noise.Read(changed[:rng.IntN(len(changed)+1)])
				steps = append(steps, trace.Step{At: at, Page: page.Number(n), Content: slices.Clone(page.At(memory, n))})
			}
			ticks, want[at] = append(ticks, at), slices.Clone(memory)
		}

		path, got, played := record(outer, start, steps), make([]byte, len(memory)), 0
		for _, at := range ticks {
			for _, age := range []time.Duration{at - at/8, at} {
				tape, err := Open(path)
				require.NoError(t, err)
				for ; played < tape.Due(age); played++ {
					require.NoError(t, tape.Play(played, in(got)))
				}
				require.NoError(t, tape.Close())
			}
			require.True(t, bytes.Equal(want[at], got), "at %v", at)
		}
	})
}

func TestATicksRecordsAreSpreadOverItsInterval(t *testing.T) {
	content := bytes.Repeat([]byte{1}, page.Size)
	steps := slices.Concat(
		slices.Repeat([]trace.Step{{At: 100 * time.Millisecond, Content: content}}, 10),
		slices.Repeat([]trace.Step{{At: 1100 * time.Millisecond, Content: content}}, 1000),
	)
	tape, err := Open(record(t, content, steps))
	require.NoError(t, err)
	defer tape.Close()
	for ms, want := range map[time.Duration]int{0: 1, 50: 6, 100: 11, 350: 261, 1000: 911, 1100: 1011, 9000: 1011} {
		require.Equal(t, want, tape.Due(ms*time.Millisecond+time.Microsecond), "at %d ms", ms)
	}
}

func FuzzTape(f *testing.F) {
	content := bytes.Repeat([]byte{1, 0}, page.Size/2)
	whole, err := os.ReadFile(record(f, content, []trace.Step{{At: time.Second, Content: make([]byte, page.Size)}}))
	require.NoError(f, err)
	f.Add(whole)
	f.Add(whole[1:])
	f.Add(whole[:9])
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "tape")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		tape, err := Open(path)
		if err != nil {
			return
		}
		defer tape.Close()
		for i := range tape.Due(maxAge) {
			_ = tape.Play(i, func(n page.Number) []byte {
				require.Less(t, int(n), tape.Pages())
				return make([]byte, page.Size)
			})
		}
	})
}
