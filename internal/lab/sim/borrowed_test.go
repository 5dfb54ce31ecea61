package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// The node that has missed the next checkpoint is behind its ledger too, which would have told it.
func TestABorrowedCheckpointReplacesNoLaterOne(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		restore := s.backsUp()
		s.keepsWriting(time.Second)
		s.checkpoints()
		keeper := s.node(s.record("b/1").Host.Node)
		late := others(s.site("b"), keeper, s.leader("b"))[0]
		s.stormy, s.doubtful = true, true
		untold := lose[consensus.Raft](s, to(string(late.name)))
		restore()
		s.runsOn("a", restWithin)
		unheard, since := lose[copies.Checkpoint](s, to(string(late.name))), wall(s.now)
		s.await(restWithin, func() error {
			s.d.copyAhead("b")
			if c, _ := keeper.daemon.agent.Copies().Checkpoint(s.d.name, s.d.id); c.At.Before(since) {
				return errors.New("the keeper has no new checkpoint")
			}
			return nil
		})
		s.run(time.Second)
		var zeros []store.Block // so that the node cannot make the checkpoint from its own replica
		for n := range page.Count(s.d.spec().DiskBytes) {
			zeros = append(zeros, store.Block{Number: page.Number(n), Hash: page.Zero})
		}
		keeper.daemon.post(func() { keeper.daemon.agent.Feed(s.d.name, s.record(keeper.name).Term, zeros, s.must) })
		s.run(soon)
		require.Empty(s, late.aside(s.d))

		late.daemon.send(keeper.name, copies.AskKept{Desktop: s.d.name, ID: s.d.id})
		borrow := copies.Borrow{Desktop: s.d.name, ID: s.d.id, Manifest: next[copies.Kept](s).Manifest, Lenders: []cluster.Node{keeper.name}}
		for range 2 {
			keeper.daemon.send(late.name, borrow)
			s.run(time.Second)
		}
		unheard.stop()
		untold.stop()
		s.hasSetLaterAside(s.site("b")...)
		s.d.remove()
	})
}
