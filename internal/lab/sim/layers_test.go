package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// layered returns the stage of a new desktop at site a, which lies on a layer.
func (s stage) layered() stage {
	d := s.desktop("bob", "bob0")
	d.layers = []page.Hash{{1}}
	s.command("a", ledger.Create{Name: d.name, Spec: d.spec()})
	s.rest()
	return stage{s.world, d}
}

func TestAFailoverPassesOverANodeThatCannotStoreTheLayers(t *testing.T) {
	play(t, func(s stage) {
		s = s.layered()
		host := s.runsOn("a", soon)
		heir := s.node(s.d.record.Heir)
		heir.cramped = true
		host.die()
		s.until("the third node runs the desktop", shortFailover+2*failoverWithin, func() bool { return s.d.running() != nil && s.d.last.node != host })
		require.NotEqual(s, heir.name, s.d.last.node.name)
	})
}

func TestReplicasLeaveNodesThatCannotStoreTheLayersUnderFaults(t *testing.T) {
	playOn(t, config{sites: []int{5, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s = s.layered()
		s.stormy = true
		cramped := []*node{s.node(s.d.record.Heir), pick(s.world, s.site("a")...)}
		report := func() {
			for _, n := range cramped {
				if n.cramped = true; n.serving() {
					d := n.daemon
					d.post(func() { d.agent.Propose(ledger.SetUnstored{Layers: s.d.layers}, nil) })
				}
			}
		}
		for range 4 {
			report()
			fault := pick(s.world, s.d.last.node, pick(s.world, s.site("a")...)).crash()
			s.run(s.between(0, 3*s.failoverAfter))
			fault.heal()
			s.rest()
		}
		report()
		s.until("every peer can store the layers", 4*soon, func() bool {
			return !slices.ContainsFunc(s.d.record.Copies(), func(n cluster.Node) bool { return s.node(n).cramped && n != s.d.record.Host.Node })
		})
	})
}

func TestALayerIsSpokenForUntilTheFolderOnItIsSetAside(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle = true
		s = s.layered()
		s.d.idle, s.doubtful = true, true
		s.run(soon)
		stray := s.node("b/2")
		s.powerCut("b", func(n *node) {
			if n == stray {
				s.takesFoldersOf(n, s.node("a/2"))
			}
		})
		s.until("the node knows which layers it needs", 4*soon, func() bool {
			if stray.daemon == nil {
				return false
			}
			layers, unknown := stray.daemon.agent.Copies().AsideLayers()
			require.True(s, unknown || len(layers) > 0)
			return !unknown
		})
	})
}

// takesFoldersOf gives a node that is off all of another's files but its ledger.
func (s stage) takesFoldersOf(n, other *node) {
	own, err := vfs.ReadFile(n.fs, site.LedgerPath(dataDir))
	s.must(err)
	n.fs = other.backup()
	s.must(vfs.WriteFile(n.fs, site.LedgerPath(dataDir), own))
}
