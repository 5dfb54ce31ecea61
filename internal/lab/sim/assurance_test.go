package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

var fourNodes = config{sites: []int{4, 3}, failoverAfter: shortFailover, encode: true}

// leavesAReplicaOff cuts the power of site a, after which the desktop's host, which is no voter, stays off. It returns one of the peers.
func (s stage) leavesAReplicaOff(change func(peer *node, old *memfs.FS)) (peer *node) {
	s.tour("a/4")
	s.run(soon)
	peer = s.node(ledger.NodesOf(s.d.record.Replicas)[0])
	if peer.name == "a/4" {
		peer = s.node(s.d.record.Replicas[1].Node)
	}
	old := s.snapshots()[peer]
	s.keepsWriting(soon)
	s.stormy = true
	s.node("a/4").crash()
	s.restartsVoters(func() { change(peer, old) })
	return peer
}

func (s stage) restartsVoters(between func()) {
	var down []*fault
	for _, n := range s.site("a")[:3] {
		down = append(down, n.crash())
	}
	between()
	for _, f := range down {
		f.heal()
	}
	s.staysStopped(3 * soon)
}

func TestAnOperatorsWordLetsTwoSoundDisksGoOnWithNoAlarm(t *testing.T) {
	playOn(t, fourNodes, *plays, func(s stage) {
		s.leavesAReplicaOff(func(*node, *memfs.FS) {})
		s.command("a", s.state("a").Assurance())
		s.runsOn("a", soon) // the world fails a boot that lacks any write
		s.keepsWriting(time.Second)
		require.Zero(s, s.d.record.Doubted)
	})
}

func TestAnOperatorsWordOutweighsNoSignOfALoss(t *testing.T) {
	for name, change := range map[string]func(*node, *memfs.FS){
		"a snapshot that others have outlived": fromSnapshot,
		"a copy":                               fromCopy,
		"an empty folder":                      func(n *node, _ *memfs.FS) { n.w.must(n.fs.RemoveAll(desktopsDir)) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, fourNodes, *plays, func(s stage) {
				s.leavesAReplicaOff(change)
				s.command("a", s.state("a").Assurance())
				s.staysStopped(3 * soon)
			})
		})
	}
}

func TestAnOperatorsWordSaysNothingOfALaterRestart(t *testing.T) {
	playOn(t, fourNodes, *plays, func(s stage) {
		peer := s.leavesAReplicaOff(func(*node, *memfs.FS) {})
		word := s.state("a").Assurance()
		peer.crash().heal()
		s.run(soon)
		s.command("a", word)
		s.staysStopped(2 * soon)

		word = s.state("a").Assurance()
		s.restartsVoters(func() {})
		var refusal error
		s.node("a/1").daemon.agent.Propose(word, func(err error) { refusal = err })
		s.staysStopped(2 * soon)
		require.ErrorIs(s, refusal, ledger.ErrOvertaken)
	})
}

// The world fails a boot that lacks any write.
func TestAReplicaThatIsReadAndThenGoesDownMakesNoQuorumForOneThatLags(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.tour("a/4", "a/5")
		s.rest()
		s.stormy = true
		peers := slices.DeleteFunc(ledger.NodesOf(s.d.record.Replicas), func(n cluster.Node) bool { return n == "a/5" })
		slices.Sort(peers)
		lagging, current := peers[0], s.node(peers[1])
		appends := lose[replica.Append](s, func(p packet) bool { return p.to.name == lagging })
		s.keepsWriting(time.Second)
		late, read := lose[site.Reading](s, from(lagging)), see[site.Reading](s, from(current.name))
		s.node("a/5").crash()
		s.until("the current replica is read", 2*shortFailover, func() bool { return len(read.packets) > 0 })
		s.run(10 * time.Millisecond)
		current.crashDaemon()
		s.run(soon)
		late.stop()
		appends.stop()
		s.staysStopped(2 * soon)
	})
}
