package hashtree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestADescentThatAsksAheadLearnsTheSameTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		guess := newPair(capacities.Draw(t, "capacity"))
		guess.change(t)
		remote := guess.clone()
		remote.change(t)
		guess.change(t)
		limit, most := rapid.IntRange(1, 600).Draw(t, "limit"), rapid.IntRange(0, 600).Draw(t, "most")
		heedsHints := rapid.Bool().Draw(t, "heeds hints")

		d := NewDescent(guess.tree, remote.tree.Root())
		for branches := d.NextAhead(limit, most); len(branches) > 0; branches = d.NextAhead(limit, most) {
			require.LessOrEqual(t, len(branches), limit)
			children, err := remote.tree.Children(branches)
			require.NoError(t, err)
			var hints []byte
			if heedsHints {
				hints = d.Hints()
			}
			if d.AnswerAbridged(Abridge(children, hints)) != nil {
				require.True(t, heedsHints, "only a hint that matches by chance may fail")
				children, err = remote.tree.Children(d.Next(limit))
				require.NoError(t, err)
				require.NoError(t, d.Answer(children))
			}
		}
		pair{d.Tree(), remote.want}.check(t)
	})
}

func TestADescentBelievesNothingAheadThatTheRootDoesNotVouchFor(t *testing.T) {
	guess := filled(300)
	remote := guess.Clone()
	remote.Set(0, page.Hash{0xee})
	d := NewDescent(guess, remote.Root())
	branches := d.NextAhead(100, 100)
	children, err := remote.Children(branches)
	require.NoError(t, err)
	children[slices.Index(branches, Branch{})*Fanout][31] ^= 1
	require.ErrorContains(t, d.AnswerAbridged(children, nil), "do not match")
	require.Equal(t, guess.Get(0), d.Tree().Get(0))
	require.Error(t, d.AnswerAbridged(nil, nil))
}
