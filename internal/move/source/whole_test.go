package source

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

func TestARewriteGoesWholeAndSmallWritesDoNot(t *testing.T) {
	written := func(length int, offsets ...int) *codec.Page {
		p := &codec.Page{Hash: page.Hash{1}, Content: make([]byte, page.Size), Old: zeros}
		for _, at := range offsets {
			copy(p.Content[at:], bytes.Repeat([]byte{1}, length))
		}
		return p
	}
	require.False(t, GoesWhole(written(64, 10, 2000, 4000)))
	require.True(t, GoesWhole(written(1024, 0)))

	p := written(8, 0)
	p.Old = nil
	require.True(t, GoesWhole(p), "there is nothing to make a difference from")
	p.Same.Source = codec.Base
	require.False(t, GoesWhole(p))
}
