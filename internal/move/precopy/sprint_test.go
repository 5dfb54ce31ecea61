package precopy

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

func TestADeltaIsCutIntoStepsWithTheDiskFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var todo, joined [volumes][]page.Number
		for v := range todo {
			for n := range rapid.IntRange(0, 3*stepPages).Draw(t, "pages") {
				todo[v] = append(todo[v], page.Number(n))
			}
		}
		parts := cut(todo)
		require.NotEmpty(t, parts, "the seal needs a step")
		for _, part := range parts {
			require.LessOrEqual(t, len(part[disk])+len(part[memory]), stepPages)
			joined[disk], joined[memory] = append(joined[disk], part[disk]...), append(joined[memory], part[memory]...)
			require.True(t, len(joined[memory]) == 0 || len(joined[disk]) == len(todo[disk]))
		}
		require.Equal(t, todo, joined)
	})
}

func TestAStepOfNoiseFitsAMessageAndAFrame(t *testing.T) {
	content, pages := make([]byte, stepPages*page.Size), make([]codec.Page, stepPages)
	rand.Read(content)
	for i := range pages {
		pages[i] = codec.Page{Number: page.Number(i), Hash: page.Sum(page.At(content, i)), Content: page.At(content, i)}
	}
	st := step{Batches: []batch{{memory, codec.Encode(nil, pages, codec.Urgent)}}, Seal: &seal{}}
	require.Less(t, len(wire.Append(nil, express{Step: st})), wan.MaxPayload)
	require.Less(t, len(frames.Frame(st)), wire.MaxFrame)
}
