package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// changeAndChangeBack has a node's writer make two writes after which the disk is as it was, and returns its root.
func (s stage) changeAndChangeBack(at cluster.Node) page.Hash {
	r := s.node(at).daemon.agent.Replica(s.d.name)
	root := r.Tree().Root()
	was, err := r.Store().Get([]page.Number{0})
	require.NoError(s, err)
	content := bytes.Repeat([]byte{0xbb}, page.Size)
	r.Writer().Write([]store.Block{store.Pack(0, page.Sum(content), content)}, false, func(error) {})
	r.Writer().Write(was, false, func(error) {})
	return root
}

func TestANewHostThatLagsByWritesWhichCancelOutDoesNotSeal(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle = true
		s.run(time.Second)
		held := lose[replica.Append](s, to("a/2"))
		root := s.changeAndChangeBack("a/1")
		s.run(200 * time.Millisecond)
		s.when(handoff.Ready{}, func(packet) { s.net.deliver(held.packets[0]) })
		s.d.move("a/2")
		s.run(time.Second)
		held.stop()
		s.runsOn("a/2", 2*soon)
		s.run(time.Second)
		require.Equal(s, root, s.node("a/2").daemon.agent.Replica(s.d.name).Tree().Root())
	})
}

func TestPeersThatLagByWritesWhichCancelOutDoNotSeal(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle = true
		s.run(time.Second)
		last := lose[round](s, func(p packet) bool { r, _ := p.msg.(round); return r.epoch != 0 })
		s.d.move("b/1")
		s.first(last)
		held, ready := lose[replica.Append](s, from("b/1")), see[handoff.Ready](s)
		for _, peer := range []cluster.Node{"b/2", "b/3"} { // so that the standby's writes do not wait for them
			s.node(peer).daemon.agent.Propose(ledger.SetAilment{Ailment: ledger.Ailment{Cause: ledger.SlowDisk}}, nil)
		}
		s.changeAndChangeBack("b/1")
		last.stop()
		s.run(handoff.ReadyDeadline)
		require.Empty(s, ready.packets)
		held.stop()
		s.runsOn("b", 2*soon)
	})
}
