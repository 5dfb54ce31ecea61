package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestALeaderWhoseTermNeverReachedItsDiskDoesNotLeadItAgain(t *testing.T) {
	g := newGroup(t, founded("a", "b", "c"))
	a, b, c := g.nodes["a"], g.nodes["b"], g.nodes["c"]
	a.diskTime = time.Hour
	g.lose = func(_, to cluster.Node, msg *pb.Message) bool { return to == "c" && msg.GetType() == pb.MsgApp }
	a.stand()
	require.EqualValues(t, "a", b.Leader())
	a.Submit([]byte("forgotten"))
	g.run(tick)

	g.lose = func(from, to cluster.Node, _ *pb.Message) bool { return from == "b" || to == "b" }
	a = a.restart()
	g.run(tick)
	a.stand()
	g.run(3 * patience)
	a.Submit([]byte("committed"))
	g.run(tick)
	g.lose = nil
	g.run(time.Second)
	for _, n := range []*testNode{a, b, c} {
		require.Equal(t, []string{"committed"}, n.entries, n.cfg.Self)
	}
}

func TestALoneVoterGrantsNoLeaseOnAnOldCommitIndex(t *testing.T) {
	g := newGroup(t, Site{Nodes: []cluster.Node{"a", "b"}, Founders: []cluster.Node{"a"}})
	a := g.nodes["a"]
	a.stand()
	a.Rebalance(func(cluster.Node) Fitness { return Unsure })
	g.run(time.Second)
	g.lose = func(_, _ cluster.Node, msg *pb.Message) bool { return msg.GetType() == pb.MsgApp }
	a.Submit([]byte("revocation"))
	g.run(tick)
	require.Equal(t, []string{"revocation"}, a.entries)

	a, b := a.restart(), g.nodes["b"].restart()
	a.diskTime, g.lose = 4*tick, nil
	g.run(3 * time.Second)
	for _, n := range []*testNode{a, b} {
		require.NotEmpty(t, n.leases, n.cfg.Self)
		require.Equal(t, []string{"revocation"}, n.leases[0], n.cfg.Self)
	}
}

func TestAFullDiskKeepsItsLease(t *testing.T) {
	for name, upset := range map[string]func(*group){
		"under a new leader": func(g *group) { g.nodes["a"].HandOver("b") },
		"after a lost append": func(g *group) {
			g.lose = func(_, to cluster.Node, _ *pb.Message) bool { return to == "c" }
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, founded("a", "b", "c"))
			a, c := g.nodes["a"], g.nodes["c"]
			a.stand()
			c.fillDisk()
			for i := range 5 {
				if i == 1 {
					upset(g)
					g.run(tick)
				}
				a.Submit([]byte("entry"))
				g.run(tick)
				g.lose = nil
				g.run(time.Second)
			}
			require.Error(t, c.DiskError())
			require.Len(t, c.entries, 5)
			require.Greater(t, c.leased, g.now)
		})
	}
}

func TestTheLastVoterIsReplacedBeforeItIsRemoved(t *testing.T) {
	g := newGroup(t, Site{Nodes: []cluster.Node{"a", "b"}, Founders: []cluster.Node{"a"}})
	a, b := g.nodes["a"], g.nodes["b"]
	a.stand()
	for range 3 {
		a.Rebalance(func(n cluster.Node) Fitness { return map[cluster.Node]Fitness{"a": Banned, "b": Fit}[n] })
		g.run(time.Second)
	}
	require.False(t, b.Votes("a"))
	require.EqualValues(t, "b", b.Leader())
}

func TestAForcedLogOvertakesOneThatIsBeingWritten(t *testing.T) {
	g := newGroup(t, founded("a"))
	g.nodes["a"].stopped = true
	a := g.start("a", memfs.New())
	for i, state := range []string{"first", "second"} {
		lead := uint64(i+1) * forcedLead
		a.Receive("a", Reset{Log: newLog(lead, lead, &pb.ConfState{Voters: []uint64{a.id}}, []byte(state)).records()})
	}
	g.run(time.Second)
	require.Equal(t, []string{"second"}, a.entries)
}

func TestAnUnusedForkGivesWayToAnotherThatHasTakenItsTerm(t *testing.T) {
	g := newGroup(t, founded("a", "b", "c"))
	a, b, c := g.nodes["a"], g.nodes["b"], g.nodes["c"]
	a.stand()
	g.lose = func(cluster.Node, cluster.Node, *pb.Message) bool { return true }
	g.run(2 * Lease)
	conf, log := &pb.ConfState{Voters: []uint64{a.id, b.id, c.id}}, a.log.export()
	index, term := log.forkBy(1).start()
	laterIndex, laterTerm := log.forkBy(2).start()
	theirs := newLog(index, term, conf, []byte("b's"))
	theirs.hard.Term = &laterTerm // as from a census
	for n, forced := range map[*testNode]*logImage{a: theirs, b: theirs, c: newLog(laterIndex, laterTerm, conf, []byte("c's"))} {
		n.census, n.raft = nil, nil
		n.log.replace(forced, func() { n.run(forced) })
	}
	g.run(tick)
	g.lose = func(_, to cluster.Node, msg *pb.Message) bool { return to == "c" && msg.GetType() != pb.MsgApp }
	a.stand()
	g.lose = nil
	g.run(3 * time.Second)
	a.Submit([]byte("committed"))
	g.run(time.Second)
	require.Equal(t, a.entries, c.entries)
	require.Contains(t, c.entries, "committed")
}

func TestAFullDiskKeepsItsLeaseThroughThousandsOfEntries(t *testing.T) {
	g := newGroup(t, founded("a", "b", "c"))
	a, c := g.nodes["a"], g.nodes["c"]
	a.stand()
	g.run(time.Second)
	c.fillDisk()
	entry := "e"
	for i := range 4524 {
		if i == 4500 { // from which on the leader only probes, with over 1 MiB
			entry = strings.Repeat("e", 100<<10)
			a.HandOver("b")
			g.run(time.Second)
		}
		a.Submit([]byte(entry))
		g.run(6*time.Millisecond + time.Duration(len(entry))*2*time.Microsecond)
		require.Greater(t, c.leased, g.now, "after %d entries", i)
	}
	g.run(time.Second)
	require.Error(t, c.DiskError())
	require.Len(t, c.entries, 4524)
}
