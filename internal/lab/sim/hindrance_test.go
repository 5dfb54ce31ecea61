package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeSaysWhatKeepsItFromTakingInADisk(t *testing.T) {
	for want, begin := range map[string]func(*node) *fault{
		"the disk of a/2 is full":             (*node).fillDisk,
		"a/2 cannot write to its disk":        func(n *node) *fault { return n.failSyncs(1) },
		"a/2 is not in touch with a majority": (*node).unplug,
	} {
		t.Run(want, func(t *testing.T) {
			play(t, func(s stage) {
				n := s.node("a/2")
				require.NoError(s, n.daemon.agent.Hindrance(s.d.name))
				begin(n)
				s.run(soon)
				require.ErrorContains(s, n.daemon.agent.Hindrance(s.d.name), want)
			})
		})
	}
}
