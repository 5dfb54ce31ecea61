package hashtree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestDescentLearnsTheRemoteTreeAndRefusesWrongAnswers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		guess := newPair(capacities.Draw(t, "capacity"))
		guess.change(t)
		remote := guess.clone()
		remote.change(t)
		guess.change(t)

		d := NewDescent(guess.tree, remote.tree.Root())
		limit := rapid.IntRange(1, 5).Draw(t, "limit")
		for branches := d.Next(limit); len(branches) > 0; branches = d.Next(limit) {
			hashes, err := remote.tree.Children(branches)
			require.NoError(t, err)
			local, err := guess.tree.Children(branches)
			require.NoError(t, err)
			for i := 0; i < len(hashes); i += Fanout {
				require.NotEqual(t, local[i:i+Fanout], hashes[i:i+Fanout], "asked about an equal branch")
				require.NotEqual(t, empty.hashes[:], hashes[i:i+Fanout], "asked about an empty branch")
			}

			wrong := slices.Clone(hashes)
			wrong[len(wrong)-1][31] ^= 1
			require.Error(t, d.Answer(wrong))
			require.Error(t, d.Answer(hashes[1:]))
			require.NoError(t, d.Answer(hashes))
		}
		pair{d.Tree(), remote.want}.check(t)
		guess.check(t)
	})
}

func TestDescentRefusesPagesBeyondItsCapacity(t *testing.T) {
	remote := New(16)
	remote.Set(15, page.Zero)
	d := NewDescent(New(15), remote.Root())
	hashes, err := remote.Children(d.Next(1))
	require.NoError(t, err)
	require.ErrorContains(t, d.Answer(hashes), "beyond the capacity")
}

func FuzzChildren(f *testing.F) {
	f.Add(uint8(0), uint32(18))
	f.Add(uint8(0), uint32(19))
	f.Add(uint8(2), uint32(1))
	f.Add(uint8(255), uint32(1<<32-1))
	tree, widths := filled(300), []uint32{19, 2, 1}
	f.Fuzz(func(t *testing.T, level uint8, index uint32) {
		hashes, err := tree.Children([]Branch{{level, index}})
		if int(level) >= len(widths) || index >= widths[level] {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		require.NotEqual(t, page.Absent, hashes[0])
	})
}
