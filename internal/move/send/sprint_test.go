package send

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

func TestADeltaIsCutIntoStepsWithTheDiskFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var todo, joined source.Pages
		for v := range todo {
			for n := range rapid.IntRange(0, 3*stepPages).Draw(t, "pages") {
				todo[v] = append(todo[v], page.Number(n))
			}
		}
		parts := cut(todo)
		require.NotEmpty(t, parts, "the seal needs a step")
		for _, part := range parts {
			require.LessOrEqual(t, len(part[protocol.Disk])+len(part[protocol.Memory]), stepPages)
			joined[protocol.Disk], joined[protocol.Memory] = append(joined[protocol.Disk], part[protocol.Disk]...), append(joined[protocol.Memory], part[protocol.Memory]...)
			require.True(t, len(joined[protocol.Memory]) == 0 || len(joined[protocol.Disk]) == len(todo[protocol.Disk]))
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
	st := protocol.Step{Batches: []protocol.Batch{{Volume: protocol.Memory, Data: codec.Encode(nil, pages, codec.Urgent)}}, Seal: &protocol.Seal{}}
	require.Less(t, len(wire.Append(nil, protocol.Express{Step: st})), wan.MaxPayload)
	require.Less(t, len(protocol.Frames.Frame(st)), wire.MaxFrame)
}
