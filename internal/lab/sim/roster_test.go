package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// tell changes a node's roster under its running daemon.
func (n *node) tell(m cluster.Membership) {
	if n.roster.Set(m); n.daemon != nil {
		n.daemon.After(0, n.daemon.agent.RosterChanged)
	}
}

// spread has each node hear of a membership at some time within the length.
func (w *world) spread(m cluster.Membership, length time.Duration) {
	for _, n := range w.nodes {
		w.after(w.between(0, length), func() { n.tell(m) })
	}
}

func TestTheRosterChangesWhileNodesRun(t *testing.T) {
	const phase = 3 * time.Second
	eachSeed(t, 2**plays, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s, wanted := stage{world: w}, map[string]bool{"name0": true, "name1": true}
			w.net.weather = weather{nearest: time.Millisecond, wanLoss: 0.02, repeats: 0.05}
			w.build(config{sites: []int{5, 3, 3}, failoverAfter: defaultFailover, snapshotEvery: 32, encode: true})
			w.stormy = true
			membership := func(formed []cluster.Site, unknown []cluster.Node, removed cluster.Node) (m cluster.Membership) {
				m.Founders = map[cluster.Site][]cluster.Node{}
				for _, site := range formed {
					m.Founders[site] = w.roster.Nodes(site)[len(w.site(site))-cluster.MinNodes:]
				}
				for _, n := range w.nodes {
					if n.name == removed {
						m.Removed = append(m.Removed, cluster.Contact{Node: n.name})
					} else if !slices.Contains(unknown, n.name) {
						m.Contacts = append(m.Contacts, cluster.Contact{Node: n.name})
					}
				}
				return m
			}

			// Site c is forming, and a/1 and a/2 have joined their site unknown to the others.
			early, all := []cluster.Site{"a", "b"}, w.roster.Sites()
			late := []cluster.Node{"a/1", "a/2"}
			for _, n := range w.nodes {
				n.roster = new(cluster.Roster)
				if n.roster.Set(membership(early, late, "")); slices.Contains(late, n.name) {
					n.roster.Set(membership(early, nil, ""))
				}
			}
			w.contend(phase, wanted, "a", "b")
			w.spread(membership(all, nil, ""), phase)
			w.contend(2*phase, wanted, "a", "b", "c")

			founder := s.node("a/3")
			founder.trouble.declaredLost = true
			founder.powerOff()
			w.spread(membership(all, nil, founder.name), phase)
			w.contend(phase, wanted, "a", "b", "c")
			w.rest()
			w.finish()

			agent := s.node("a/1").daemon.agent
			require.Equal(s, ledger.Lost, agent.State().Nodes[founder.name].Health)
			require.Equal(s, all, agent.State().Directory.Sites)
			require.Len(s, slices.DeleteFunc(slices.Clone(w.roster.Nodes("a")), func(n cluster.Node) bool { return !agent.Votes(n) }), cluster.MinNodes)
			require.False(s, agent.Votes(founder.name))
		})
	})
}
