package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheNodeWhoseDateIsWrongSaysSo(t *testing.T) {
	play(t, func(s stage) {
		for _, n := range s.nodes {
			n.skew = 0
		}
		wrong := s.node("a/2")
		wrong.skew = pick(s.world, -27*365*24*time.Hour, time.Hour)
		s.run(time.Second)
		for _, n := range s.nodes {
			require.InDelta(s, n.skew.Seconds(), n.daemon.agent.DateError().Seconds(), 1, n)
		}
		wrong.skew = 0
	})
}
