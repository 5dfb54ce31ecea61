package send

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
)

func TestSendersHaveSuccessorsOnlyThroughASleepOrAWakingOnTheirNode(t *testing.T) {
	self, other := cluster.Member{Node: "a/1"}, cluster.Member{Node: "a/2"}
	record := func(host cluster.Member, epoch cluster.Epoch, saved, started bool) *ledger.Desktop {
		d := &ledger.Desktop{Name: "ann", Presence: ledger.Resident, Host: host, Epoch: epoch, Started: started}
		if saved {
			d.Save = new(ledger.Save)
		}
		return d
	}
	for name, c := range map[string]struct {
		records   []*ledger.Desktop // the first ends the senders
		succeeded bool
	}{
		"asleep":                   {[]*ledger.Desktop{record(self, 2, true, false), record(self, 2, true, true)}, true},
		"asleep in one step":       {[]*ledger.Desktop{record(self, 2, true, true)}, true},
		"woken":                    {[]*ledger.Desktop{record(self, 2, true, false), record(self, 2, false, true)}, true},
		"woken before it started":  {[]*ledger.Desktop{record(self, 2, true, false), record(self, 3, true, false), record(self, 3, false, true)}, true},
		"rebooted":                 {[]*ledger.Desktop{record(self, 2, false, false), record(self, 2, false, true)}, false},
		"its save given up":        {[]*ledger.Desktop{record(self, 2, true, false), record(self, 3, false, false), record(self, 3, false, true)}, false},
		"on another node":          {[]*ledger.Desktop{record(self, 2, true, false), record(other, 3, true, false)}, false},
		"back from another, later": {[]*ledger.Desktop{record(other, 2, true, false), record(self, 3, true, true)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			all, senders := successions{}, map[target]*sender{{site: "b"}: {}}
			former := all.follow(c.records[0], self, senders)
			for _, d := range c.records[1:] {
				require.Nil(t, former)
				former = all.follow(d, self, nil)
			}
			require.Equal(t, c.succeeded, len(former) > 0)
			require.Empty(t, all)
		})
	}
}

func TestASuccessorKnowsWhatItsPredecessorsReceiverHeldAtTheEnd(t *testing.T) {
	const pages = 16
	to := target{site: "b"}
	newSender := func(ctx context.Context, held protocol.Trees) *sender {
		from := source.New(ctx, move.Config{Self: "a/1"}, &ledger.Desktop{Spec: ledger.Spec{DiskBytes: pages * page.Size, MemoryBytes: pages * page.Size}})
		return &sender{ctx: ctx, to: to, source: from, mirror: from.Mirror(to.site, held), ended: make(chan struct{})}
	}
	synctest.Test(t, func(t *testing.T) {
		held := protocol.Trees{hashtree.New(pages), hashtree.New(pages)}
		first, second := newSender(t.Context(), held), newSender(t.Context(), protocol.Trees{})
		second.predecessor = first
		go second.succeed()
		synctest.Wait()
		require.False(t, second.mirror.Known(), "while the first may still send")

		held[protocol.Memory].Set(3, page.Hash{1})
		close(first.ended)
		synctest.Wait()
		require.True(t, second.mirror.Known())
		require.Equal(t, held[protocol.Memory].Root(), second.mirror.Roots()[protocol.Memory])
		require.Nil(t, second.predecessor, "or each would keep all before it")

		unsure, next := newSender(t.Context(), protocol.Trees{}), newSender(t.Context(), protocol.Trees{})
		next.predecessor = unsure
		close(unsure.ended)
		next.succeed()
		require.False(t, next.mirror.Known(), "its receiver never said")
	})
}
