package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAGroupBehavesAsAnArrayAndIsSmallOnceRewritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var g group
		var want [groupSize]extent
		set := func(i int, e extent) {
			g.set(i, e)
			want[i] = e
			var got [groupSize]extent
			for i := range got {
				got[i] = g.extent(i)
			}
			require.Equal(t, want, got)
		}
		small := rapid.Uint32Range(0, 3) // so that extents often meet
		for _, i := range rapid.SliceOf(rapid.IntRange(0, groupSize-1)).Draw(t, "pages") {
			var e extent
			if file := serial(small.Draw(t, "file")); file != 0 {
				e = extent{file, small.Draw(t, "offset"), small.Draw(t, "checksum"), uint16(small.Draw(t, "length"))}
			}
			set(i, e)
		}
		var end uint32
		for i, e := range want {
			if e != (extent{}) {
				set(i, extent{9, end, e.checksum, e.length})
				end += uint32(e.length)
			}
		}
		require.Nil(t, g.scattered)
		for i := range want {
			set(i, extent{})
		}
		require.Zero(t, g)
	})
}
