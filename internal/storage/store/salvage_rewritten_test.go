package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestAStoreThatWasCompactedAsItCaughtUpIsNotSalvagedAsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, filling := memfs.New(), false
		s := openSmall(t, fs)
		add := func(t *rapid.T, step uint64, blocks ...Block) {
			require.NoError(t, s.Append(blocks, Stamp{Position: Position{Seq: s.Stamp().Position.Seq + step}}))
			require.NoError(t, s.Sync())
			filling = step == 0
		}
		block := func(t *rapid.T) Block { return blockOf(page.Number(rapid.IntRange(0, 3).Draw(t, "page")), rawContent) }
		t.Repeat(map[string]func(*rapid.T){
			"write":          func(t *rapid.T) { add(t, 1, block(t)) },
			"catch up":       func(t *rapid.T) { add(t, 0, block(t)) },
			"come into step": func(t *rapid.T) { add(t, 1) },
			"tidy": func(t *rapid.T) {
				for s.Untidy() {
					_, err := s.Tidy()
					require.NoError(t, err)
				}
			},
			"crash": func(t *rapid.T) {
				fs.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				s = openSmall(t, fs)
			},
			"": func(t *rapid.T) {
				_, whole, err := Salvage(fs, testDir, testPages)
				require.NoError(t, err)
				require.Equal(t, !filling, whole)
			},
		})
	})
}
