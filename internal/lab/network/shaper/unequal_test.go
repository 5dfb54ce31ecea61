package shaper

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachDirectionHasItsOwnRate(t *testing.T) {
	link := Conditions{Mbit: 30, DownMbit: 100, OtherMbit: 6}
	c := newCore([]Conditions{link}, 1)
	rates := func() []float64 {
		return []float64{c.up[0].lane.link.Mbit, c.down[0].lane.link.Mbit, c.down[0].lane.link.OtherMbit}
	}
	require.Equal(t, []float64{30, 100, 6}, rates())
	c.set([]Conditions{link.AtMost(50)})
	require.Equal(t, []float64{30, 50, 6}, rates())
	c.set([]Conditions{link.AtMost(15)})
	require.Equal(t, []float64{15, 15, 3}, rates())
}
