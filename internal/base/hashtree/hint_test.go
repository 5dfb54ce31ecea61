package hashtree

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAnAbridgedDescentHearsOnlyOfWhatDiffers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		guess := newPair(capacities.Draw(t, "capacity"))
		guess.change(t)
		remote := guess.clone()
		remote.change(t)

		d := NewDescent(guess.tree, remote.tree.Root())
		for branches := d.Next(3); len(branches) > 0; branches = d.Next(3) {
			children, err := remote.tree.Children(branches)
			require.NoError(t, err)
			guessed, err := guess.tree.Children(branches)
			require.NoError(t, err)
			differing := 0
			for i := range children {
				if children[i] != guessed[i] {
					differing++
				}
			}
			others, matched := Abridge(children, d.Hints())
			require.LessOrEqual(t, len(others), differing)
			require.Error(t, d.AnswerAbridged(nil, rapid.SliceOf(rapid.Byte()).Draw(t, "nonsense")))
			if len(others) < differing { // a hint has matched by chance
				require.Error(t, d.AnswerAbridged(others, matched))
				others, matched = Abridge(children, nil)
			}
			require.NoError(t, d.AnswerAbridged(others, matched))
		}
		pair{d.Tree(), remote.want}.check(t)
	})
}
