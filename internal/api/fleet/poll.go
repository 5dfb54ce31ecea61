package fleet

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
)

// Poll spares a call to another site, unless its answer is empty. Each new desktop has a question for its name's registrar, and each
// erasure may have one for every site. A connection for each would swamp a large cluster. In a small one they are mostly open already.
func (f *Fleet) Poll(ctx context.Context, site cluster.Site, q directory.Poll) (directory.Polled, error) {
	if q == (directory.Poll{}) || site == f.Self.Site() || len(f.Roster.Sites()) <= manySites {
		return directory.Polled{}, nil
	}
	nodes := f.nodesToAsk(ctx, site)
	answer, err := loop.Await(ctx, f.Site.Real, func(done func(directory.Polled, error)) { f.Site.Agent.Directory().Poll(nodes, q, done) })
	if heard := func(n cluster.Node) bool { return f.Speaks(n) != 0 }; err != nil && slices.ContainsFunc(nodes, heard) {
		return answer, fault.TryAnother(connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node of site %s answers", site))) // calls would only add to an overload
	}
	return answer, nil
}
