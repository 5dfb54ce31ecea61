package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Poll spares a call to another site, unless its answer is empty. Each new desktop has a question for its name's registrar, and each
// erasure may have one for every site. A connection for each would swamp a large cluster. In a small one they are mostly open already.
func (f *Fleet) Poll(ctx context.Context, site cluster.Site, q directory.Poll) (directory.Polled, error) {
	if q == (directory.Poll{}) || site == f.Self.Site() || len(f.Roster.Sites()) <= manySites {
		return directory.Polled{}, nil
	}
	return f.pollUnlessOlder(ctx, site, func(ctx context.Context, nodes []cluster.Node) (directory.Polled, error) {
		return loop.Await(ctx, f.Site.Real, func(done func(directory.Polled, error)) { f.Site.Agent.Directory().Poll(nodes, q, done) })
	})
}

// pollUnlessOlder gives up as soon as the site is heard to have a node of the release before, which answers no poll.
func (f *Fleet) pollUnlessOlder(ctx context.Context, site cluster.Site, ask func(context.Context, []cluster.Node) (directory.Polled, error)) (directory.Polled, error) {
	nodes := f.nodesToAsk(ctx, site)
	speaks := func(version int) bool {
		return slices.ContainsFunc(nodes, func(n cluster.Node) bool { return f.Speaks(n) == version })
	}
	if speaks(ledger.Version6 - 1) {
		return directory.Polled{}, nil
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		defer cancel()
		for err := ctx.Err(); err == nil && !speaks(ledger.Version6-1); {
			err = clock.Sleep(ctx, hailEvery)
		}
	})
	answer, err := ask(ctx, nodes)
	if err != nil && speaks(ledger.Version6) && !speaks(ledger.Version6-1) {
		return answer, fault.TryAnother(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node of site %s answers", site))) // calls would only add to an overload
	}
	return answer, nil
}
